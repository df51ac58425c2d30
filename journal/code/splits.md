# Files split by job, and a quick test

## The problem
`tests/test_layout.py` held each file to 500 lines and each folder to a number of files. Four files and three folders met those limits exactly, so each fix had to squeeze
something else, and code went where there was room. The work on saved data had to change all four files at once.

## What was done
The limits are gone, and a file is split when it has a second job. The order of the folders is still checked. Commit 7caf2405 changes no behaviour:

| Was | Is now |
|---|---|
| `Roster`, with nodes, machines and the operator's words | `cluster/roster.py`, `machines.py` and `declarations.py` |
| `ledger.py` | `ledger/entries.py` has what is stored, and `committed.py` what is looked up in it |
| The run's controller | `run/controller.py` decides what a run does next, and `run/chain.py` leads its nodes |
| `client.py` | `client/connection.py` carries requests, and `calls.py` has what users call |
| `mps/program.py` | It reads programs, and `mps/writer.py` writes them |

The circles of imports in `circuit/readers/`, `results/` and `runtime/store/` were undone along with the other changes to those folders.

## The tests
- `make quick` leaves out whatever starts a cluster or is slow. Its first version still started clusters from tests that bore no mark (61eeb4a4).
- Expected failures are strict, so a bug that has been fixed cannot stay on the list.
- A test whose program is missing fails in CI, where it used to be skipped. That showed that `make test` had never installed nftables.

## What did not come true
The design for saved data was to remove about 950 lines, and the modules that guessed are gone. But `src/` grew from 58,000 lines to 65,000 in the same work:
backups, taking back, notice, permits, the migration, the readers of tables and the plans for memory are all new.
