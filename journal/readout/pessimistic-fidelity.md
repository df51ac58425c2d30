# A second fidelity, in which amplitudes add

Amplitudes now add [from bond to bond](../bugs/error-bars/fidelity-of-a-carried-pair.md) too, and [outcomes magnify them](../bugs/error-bars/fidelity-of-a-trajectory.md).

## The problem

On a Heisenberg quench in small steps, release 0.1 reported a fidelity of 0.982 where the truth was 0.150, with ⟨Z⟩ off by
0.49 and no warning. Halving the step doubles the number of gates and quarters each discarded share, so the estimate
*improves* while the state stays as wrong as it was. Our own table had only large steps, where it is within a factor of two.

## Options

| Infidelity taken as | |
|---|---|
| Σ ε, the estimate | Up to 57 times too small in our 126 runs |
| (Σ √ε)² over all gates | The triangle inequality, so nearest to a bound. But it grows with the square of the chain's length, where separate stretches lose fidelity independently. Argued, not run |
| **Σ over bonds of (Σ √ε)²** | Never too small in those runs. Up to 11 times too large on quenches |
| The overlap with a run at twice the cap | Measures the real thing, at about eight times the cost. Not built |

The third costs a square root for each gate and one number in each site. The table is in
[docs/accuracy.md](../../docs/accuracy.md). The formula was fixed before those cases were drawn, and has no constant to tune.

## What it costs

It cries wolf where errors really are unrelated: 65 to 195 times too large on 400 layers of weak random gates, and up to 828
on an echo. An earlier study of 28 cases had seen at most 4.5, having no long circuit of that kind. So the estimate stays
beside it, and the warning gives both and says "may" unless both are low.

## Details

- One gate that discards half has exp(−ε) = 0.61, above the estimate's 0.5. So each bond takes the lower of its two terms.
- A state saved by 0.1 has no sum of roots. √(Σ ε) would be the optimistic guess again. We take √(n Σ ε) for a site with n
  gates, the largest that the sum can be. It can fall short only if that state was itself continued, which resets n.
- The state digest does not cover the new sum, so equal tensors keep the digest that they had in 0.1.

## Against state vectors

`python -m benchmarks.accuracy fidelity` holds both against state vectors of 14 qubits. The ratios are of infidelities, so one below 1 is a false reassurance. **This is evidence from short chains, and no bound.**

| Circuits | Estimate ÷ true | Pessimistic ÷ true |
|---|---|---|
| Random gates and kicks | 0.98 to 1.2 | 1.1 to 460 |
| Quenches in steps of 0.2 | 0.48 to 0.94 | 1.2 to 19 |
| Quenches in steps of 0.04 to 0.008 | 0.018 to 0.34 | 1.04 to 27 |
| An echo, which undoes its errors | 1.1 to 18 | 19 to 2,300 |
