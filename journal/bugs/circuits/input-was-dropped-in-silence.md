# Input was dropped, or replaced by a default, in silence

**This is fixed.**

**How it showed.** A row of `--parameters` that began with `#DIV/0!` was taken for a comment, and later points moved up. An empty `--observables` file gave Z on every qubit.

**Found by.** Trying files as spreadsheets and failed exports leave them. About 100 more inputs of that kind were then tried on 24e3b521, or found by reading each reader. These gave a result and no warning:

| Input | What ran |
|---|---|
| `observables=[]` or `{}`, `--start-bits ""`, `start_bits=[]` | The default |
| `"Z0\nZ1"`, as from `file.read()` | The product of the two |
| A masked array of parameters | The values under the mask |
| A data frame, or a heading of `np.savetxt`, with the parameters in another order | The columns by their place |
| pandas' heading `0,1` | One more point |
| A file that `qpy.dump` or `np.save` had written to twice | The first circuit or array |
| `--observables`, `--parameters`, `--noise` or `--start-state` given twice | The last |
| A key given twice in a submission or a noise model | The last |
| In a noise model: a misspelt `gate_qubits`, no `operations`, or two errors for one gate | The error on all qubits, no error, or the last |
| `error_bars="False"` | True |

OpenQASM that was cut short within a statement, doubled or spoilt was refused in each of 17 ways, and so was a QPY file cut at any byte. NaN was refused wherever it was tried.

**Fix.** Each is refused, but a data frame is read by its names, and several files of observables are joined. `frontend/text_files.py` now reads the tables and lists, with `csv`.

| Decision | Why |
|---|---|
| An error is told from a comment by its form: capitals straight after the `#`, with `/`, `!` or `?`; or else with a separator after them, and only numbers beside it | A list of words would miss other languages. At first both forms needed numbers beside them, so `#N/A,nan` and `#N/A,50%` were still dropped. Demanding a space after `#` would refuse rows that were commented out |
| The separator is the first of `;`, `,`, tab and space that the table has | A number can hold none of them, so a wrong choice gives a cell that is no number. `csv.Sniffer` guesses by frequency, and `0,2;0,3` has more commas |
| A heading's names come from the circuit, which a confined child reads on the user's machine | Sending the heading along would change the format of a list. It costs one more reading, and only with a heading |
| A first `0` in a single column is a point | pandas heads a series so, but a sweep from 0 is written so far more often |
| In Python, an empty list is refused only if nothing else is asked for | `run(circuit, 64, [], shots=100)` plainly means that no observable is wanted |
| `"observables": []` over HTTP still means Z on every qubit | It is documented, and our own client sends it |

**Test.** `tests/frontend/test_text_files.py`, `tests/system/test_strict_json.py`, and the refusals in `tests/circuit/dynamic/test_noise.py` and `readers/test_mending.py`.

**Cost.** JSON that a person may have written is parsed twice. A text file that is cut short at the end of a line or a statement still cannot be told from a whole one.
