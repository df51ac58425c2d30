# Tests that changed with the rules for input files

None of these is a fault test. They are listed because they now accept something else.

| Test | Change | Why it is as strict |
|---|---|---|
| `exports` in `tests/fuzz/targets.py` | A QPY file may be refused for leaving a choice, if the circuit holds a `StatePreparation` | The circuit that Qiskit loads from that file is then compared as an object. Any other refusal fails |
| `tests/release/test_kept_states.py` | The tests of `unmarked=true` are gone | Served shards must now be refused everywhere, also the plain ones, and saved ones taken everywhere |
| `tests/service/test_compiling_host.py` | The gates that Qiskit chooses are sent as objects, and not as files | They are held against Qiskit's own state, and the files must be refused on each route |
