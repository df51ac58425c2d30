# A state from before `evolve` was charged for its steps

**Fixed.** Found by a model, in a test of [the allowance for earlier evolutions](an-earlier-evolution-counted-as-exact.md).

**How it showed.** `State.save` of 1ff255f4 wrote the state of 200 Ising steps on eight qubits. A run from there had met a tolerance of 1e-4 with a bar of 2.8e-6. With the allowance its bar was 1.4e-4, at any cap.

**Cause.** Any shard with `end` and reset clocks counted as one that `evolve` may have saved. But 1ff255f4 wrote `end`, and had no `evolve`.

**Fix.** The shard's table must also have `bond_gates`, which came before `evolve` and after 1ff255f4. It costs nothing.

**Left.** What 37afcbba saved is charged by its count of gates alone, whatever made them. On eight qubits, where default steps up to the time 5 are charged 6.6e-5:

| State | Charge |
|---|---|
| A ground state and two gates, by `State.save` | 8.5e-5 |
| `evolve` of terms that commute, at 100 times | 2.2e-4 |
| `evolve` with a tolerance of 1e-6 | 2.9e-4 |
| `evolve` with a step of 0.004 | 2.5e-3 |

**Test.** `test_a_state_of_a_release_without_evolve_is_not_charged_for_steps` in `tests/release/test_evolved_states.py`.
