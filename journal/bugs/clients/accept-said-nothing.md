# `accept` said nothing

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** On a climb whose estimates missed the tolerance, `bondchain accept` printed nothing, and the run went on.

**Cause.** It only changes what the climb trusts, and did not look at what follows from that.

**Fix.** It says at which cap the run ends, or else that it goes on, and how to stop it and read what it has.

**Test.** `test_on_a_cluster_it_is_accepted_while_somebody_waits`.
