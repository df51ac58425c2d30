# Every change to a fault test since release 0.1

A fault test that fails means that the system is wrong, until shown otherwise. So an existing test in `tests/faults/` or
`tests/simulation/` changes only for a reason written here, and someone who did not make the change checks that the test is
as strict as before. New faults and new tests need no entry.

| Test | Change | Reason | Independent check |
|---|---|---|---|
