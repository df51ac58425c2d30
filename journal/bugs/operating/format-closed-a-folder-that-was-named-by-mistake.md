# `format` closed a folder that was named by mistake

**Fixed** before any release had it. Found by [a test from outside](../../testing/breaking-the-trash.md).

**How it showed.** `bondchain format` on a shared folder of mode 755 left it at 700. Said by root of `/var/lib`, that would stop the host's other services. The manual says that it only adds a file.

**Cause.** It made every folder private, as a node does with its own.

**Fix.** Only a folder that the command makes is private. A node still closes its data folder when it starts.

**Test.** `test_a_folder_that_is_named_by_mistake_stays_open_to_its_users` in `tests/runtime/test_formatting.py`.

**Cost.** None.
