# A repeated submission was refused if its job was extended meanwhile

**How it showed.** A submission made its job, its answer was lost, and another client added a cap. The repeat was told that the key has other settings, and not the job's id.

**Who found it.** An independent test of the core, by a model. 7a6028b3 refuses it too.

**Cause.** `carry_out` raised before the log of calls was asked whether this call had been carried out.

**Fix.** The leader first asks `job_extended_since` in `protocol/leader/call_log.py`. If the log has the call, and the job with its key has the same circuit and request but asks for more, the repeat gets that id and changes nothing.
No new call gets another answer.

The first fix compared only caps and tolerances. An independent test of it, by a model, had another client take a climb from `--trust estimate` to the bars. Once those had decided, the repeat was still refused. So trusting the bars counts as asking for more.

**What we did not take.** To answer with whichever job has the key would be unsound, as the job may have been deleted and the key given to another circuit.
We first thought that the log must therefore record each call's job, which would change what the store holds. But comparing the jobs is enough.

**Test.** `tests/protocol/leader/test_call_log.py`. The scene that first showed it, over HTTP on real processes, now gets the id too.

**Cost.** If the job was deleted, and made again from the same circuit with more caps, the repeat gets the new job's id. It always did if the caps were the same.
A repeat from before the last 1,000 changes is still taken for a new call.
