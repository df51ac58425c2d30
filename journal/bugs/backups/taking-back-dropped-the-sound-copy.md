# Taking back dropped the sound copy

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** A trash had a job twice, and the first copy of a shard had a flipped bit. That one came back, and the other was erased.

**Cause.** A file whose name was taken was dropped unread.

**Fix.** Where a name is taken, the copy in place is checked, and replaced if only the other is sound.

**Test.** `test_of_two_copies_in_the_trash_the_sound_one_comes_back` in `tests/runtime/test_trash.py`.

**Cost.** Files that are there twice are read.
