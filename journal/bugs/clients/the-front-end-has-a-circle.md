# The front end has a circle of imports

**Open, and held to one import.** Found by a model, in reading the code. Users do not notice it.

**Cause.** A run takes and returns a `State`, and `State.read` is a run. So `state.py` imports `run.py`, inside that method. All circles in `frontend/` go through this import.

**The options.** `run.py` could register itself with `State`, but a state that is unpickled in a new process could then not be read. `read` could call `bondchain.run`, which only hides the circle from the linter. Making `read` a function would remove the circle, and break users' programs.

The calls go round too: a stage that follows an imported state reads that state, to see whether it ends the series (`going_on.py`). So a split into states with and without `read` would need two of each of the three classes, and every result would have to be converted on its way out.

**Test.** A contract in `pyproject.toml` names that import, and forbids any other circle there.
