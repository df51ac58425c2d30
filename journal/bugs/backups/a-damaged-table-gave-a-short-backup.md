# A damaged table gave a short backup

**Fixed.** Found by an independent test of the operator's tools, by a model. After one flipped bit in a page's header, `store backup` replaced a backup of 12 keys by one of 4. Of 1,728 such flips, 12 did so.

**Cause.** The damage hid rows, and the census among them. A backup reads the table without its index.

**Fix.** The table must have as many keys as the index. SQLite's own check would also refuse a store whose index alone is damaged, which a backup can still save.

**Test.** `test_a_table_whose_damage_hides_rows_replaces_no_backup` in `tests/launch/test_backups.py`.

**Cost.** Two more passes over the keys.
