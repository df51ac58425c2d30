# A flipped bit, or a loss that was accepted, kept a member out for ever

**How it showed.** A member said `its disk holds runs that the others' store lacks`, and waited for an operator:

- after one bit had flipped in its `origin.json`, for a third of the bits of the note. If all restarted, none started;
- after one had flipped in the key `founding` of *another* member;
- after `store accept-loss`, if its database was garbled, or if it was a copy made while etcd ran. The command then timed out.

The other way round, a disk whose log could not be read was still erased for a blank store.

**Found by.** Not recorded.

**Cause.** The [guard against erasing the real store](a-restart-erased-the-real-store.md) went by a note and a key that had no checksum. It did not know of the operator's word.
And the report of an unreadable log left the note out.

**Fix.** Both have a checksum. A damaged note counts as none. A damaged `founding` is read from another member, and makes its own member take a fresh copy.
An accepted loss covers the disks that are damaged, or ahead of their own log. A sound disk with runs that the store lacks is still kept.

**Tests.** "flipped bit", "name of the store", "unsound disk" and "cannot be read" in `tests/runtime/store/etcd/test_origin.py`.

**Cost.** None: no release has had the note or the key.
