# `report --dir` showed an earlier run's result

**How it showed.** After `run --dir`, the folder's cluster was started and given another circuit. Once it was down again, `report --dir` showed the first run.
It did so even if that had been deleted, and `run --dir` had finished the other circuit there.

**Found by.** An independent test of the clients and connectors.

**Cause.** With no cluster running, `report` read the copy in `DIR/result.json` and did not ask whose it was. Only a result of the same program could replace that copy.

**Fix.** `run` notes beside the store which run the copy is of, and when that ended. It may replace the copy that the note describes. `report` holds the note against the
newest run in the store, and refuses if they differ. A copy with no note counts only if the folder's one run is done, at that cap.

**Test.** `test_a_folder_that_is_used_again_is_not_reported_with_an_earlier_runs_result`.

**Cost.** One more small file, `coordinator/result-of`. `report --dir` now reads the store; without one, name the file itself.
