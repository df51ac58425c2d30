# Where the main job's time goes

## The question, before any machine was borrowed

No job has yet run on the target's 96 machines. [The runs on 47](the-targets-size.md) kept one node's trace, so what the others waited for is a guess.
Since then the last reading has become local, checkpoints come more often, and a run lays itself out for the coming bonds. Groups are to replace lenders next.

1. On 96 machines of 8 cores, of which eight are lost each hour, how far is the job of 32,768 from the least time that this hardware could need?
2. What does each machine do meanwhile, and what does it wait for? Is there a long tail, and whose is it?

One host cannot answer these: the state has 137 GiB, and pretend links cost no CPU time and have no disks beside them. Four machines first rehearse the scripts.
