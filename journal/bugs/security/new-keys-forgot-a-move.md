# New keys made a cluster forget that it had moved

**Found by.** An independent test of [the switch to TLS after a move](a-tunnel-to-the-old-port-showed-the-token.md), by a model.

**How it showed.** Another program took a stopped cluster's port, and the cluster moved. Later it got new keys, as the guide describes.
That program then passed a client's challenge on, and read the token that followed.

**Cause.** The only mark of a move was a file among the keys, and the guide says to move that folder away.

**Fix.** Each start keeps a spare mark beside the folder, `DIR/spare-port-mark`. A start that finds no keys puts the mark back from it (`config/keys.py`).
Moving the mark itself would have broken the documented way to lift the rules, which is to remove `DIR/keys/port-has-changed`.

**Test.** `tests/service/test_plain_http.py`.

**Cost.** One more empty file in the folder of a cluster that has moved.

**What is left.** A cluster that moved under an earlier release has no spare until its first start with this one.
