# Revoking all guests of a Slurm cluster shut nobody out

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After `slurm add --dir`, `machine revoke guests --unlisted` exited with 0, and the guest computed part of the next job.

**Cause.** Such a guest can read the authority, so it makes a certificate in its own name. A revocation went only by the name in the certificate.

**Fix.** A guest is also shut out when any ending of its name is revoked, as `guests` is of `job7-host.guests` (`schemas/guest_names.py`). The streams and the roster ask the same function.
To give those guests the shared name instead would have taken away revoking one of them alone, and would have missed those that are running.

**Test.** `tests/service/test_revocation.py`. The first case was run again under Slurm.

**Cost.** A guest `a.b` with a certificate of its own is shut out when a machine `b` is.
