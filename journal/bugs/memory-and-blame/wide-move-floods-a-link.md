# A move during the reading of 100,000 sites silenced healthy nodes

**How it showed.** A drain rolled the run back.

**Found by.** The outside review of b0c0a14.

**Cause.** Each site left as a payload of its own, all in one event. The peer's queue dropped most, and each answer sent them all again
under the node's lock.

**Fix.** A link has a window of 1,024 payloads, and an answer costs only what it acknowledges or asks for (`protocol/node/link.py`).

**Test.** "very many payloads" in `tests/protocol/node/test_link.py`.

**Cost.** At most a window for each acknowledgement, which is about 25,000 payloads a second. The packets are as they were.
