"""P71, D179: `submit --key` finds an earlier release's job, and `run --dir` opens its folder.

Commit 7a6028b3 runs a tolerance with `--max-bond 32`, and a job after it, which gets the limit 1,024. After
the upgrade the first result has a `bond_limit`, which `going_on.taken_over` takes over. So the same command
asks for another ladder than the stored job has, and is refused. The control gives the tolerance no limit.
"""

from common import BONDCHAIN, IS_CONTROL, OneHost, circuit, release, said, scratch, verdict

with (
    scratch() as folder,
    OneHost(folder, "--machines", 2, "--nodes", 2, program=release("7a6028b3")) as cluster,
):
    path, limit = circuit(folder / "step.qasm"), () if IS_CONTROL else ("--max-bond", 32)
    first, _ = cluster.finish(path, "--tolerance", 1e-3, *limit, "--keep-state")
    command = path, "--after", f"run:{first}", "--key", "second"
    second, _ = cluster.finish(*command)
    cluster.down()
    cluster.program = BONDCHAIN
    cluster.up()
    if (again := cluster.call("submit", *command)).stdout.strip() != second:
        verdict(True, f"the same command is refused: {said(again)}")
    verdict(False, "the key finds its job")
