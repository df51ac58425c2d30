# Saving a state replaced its folder

**Fixed.** Found by an independent test of the operator's tools, by a model. On an empty mount point, the whole run was computed and its state was lost: "Device or resource busy".

**Cause.** The state was written beside its folder, and renamed over it. A checkpoint was saved likewise.

**Fix.** A folder that exists is filled from a draft inside it. The shard of site 0 arrives last, since the first shards of a product state would pass for a shorter state. Before the run, a file is really made where the draft will be.

**Test.** `test_a_folder_that_exists_is_never_replaced` in `tests/system/test_files.py`, and `test_a_folder_that_exists_is_filled_and_not_replaced` in `tests/reference/test_checkpoint.py`.

**Cost.** A kill during those few renames leaves a folder that is no state, and must be emptied by hand.
