# One job made a commit that etcd never took, and every leader resigned

**How it showed.** A ladder of 64 caps from a start state of 5,500 shards. Nothing else ran, and it could hardly be cancelled.

**Found by.** The outside review of b0c0a14.

**Cause.** Each rung's entry has the list of the shards, and all were started in one commit. A refused commit ended the term.

**Fix.** A job's runs are started and changed about 2 MiB at a time (`JobDraft.is_full`). They end with their job, unless that
takes over 16 MiB; the rest then end within a second or so. One job's changes of over 28 MiB are never sent: a command is
refused, and otherwise the job fails. If etcd says "too large" all the same, the commit has surely not happened, so the
leader stays and blames the job that made most of it. After any other refusal it still resigns, since an earlier copy of
the request may have gone through.

**Tests.** `tests/protocol/leader/test_containment.py`; `tests/runtime/store/test_store.py` for etcd's refusal.

**Cost.** The rungs of a very wide ladder begin a few ticks apart. No format has changed.

**Not done.** Leaving the list out of the further rungs' entries: an earlier release would read them as starting from |0...0>.
