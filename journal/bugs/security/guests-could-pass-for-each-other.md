# Guests could pass for each other

**Found by.** A reading of the project's own records.

**How it showed.** The certificate that the guide makes for guests was good for every name that ends in `.guests`. So one guest could take another's name, orders and permits.

**Cause.** Slurm's hosts are not known beforehand, so they read one file, and nothing else told them apart.

**Fix.** A guest draws a key of its own as it starts, and keeps it in memory. It signs a certificate for that key with the shared one, which is a proxy certificate of RFC 3820.
Its name has 80 bits of that key's digest, the *seal*, and only the holder of that key is believed to have the name (`config/certificates.py`).
The files that `bondchain keys` has made before serve as they are.

**A wrong guess** was that a proxy's subject can be believed, since OpenSSL holds it against its signer's. That comparison ignores case, and the role `GUEST` passed for no guest's.
So the name and the role are read only from the certificate that the authority has signed.

| Option | Verdict |
|---|---|
| `slurm add` writes a file for each host | Every host of the job can read all of them, and the login host may lack the authority |
| A coordinator signs for each guest that joins | Coordinators would need the authority's key |
| The shared certificate becomes an authority | It could then sign a coordinator's, unless we checked that ourselves. Every cluster would need a new file |

**Test.** `tests/runtime/net/test_guest_names.py`, and `tests/cli/test_slurm.py` for a real guest that has only the shared file.

**Cost.** Such a guest's name is 17 letters longer, and new after each requeueing. A handshake with it checks one more signature.
A guest that is named by hand needs a certificate of its own, as `bondchain keys` makes for each machine in the cluster's file.
Whoever has the shared file can still join under new names. So limits and revocations go by the group, as before.
The guests of `slurm add --dir` can read the cluster's whole folder, and no certificate changes that.
