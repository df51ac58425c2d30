"""upgrading.md: a job that is submitted again goes on from what an earlier release has saved.

Commit 7a6028b3 is interrupted in the shots of a circuit that clears a bit, and then tests its register. It
compiled that rightly. Today the same command is refused, and so is `resume`, so the job can never finish.
Known bits are now folded into conditions, and `equivalence._have_same_steps` wants equal recipes.
The control does not clear the bit.
"""

from common import BONDCHAIN, IS_CONTROL, OneHost, brickwork, release, scratch, until, verdict

with scratch() as folder:
    lines = [
        'OPENQASM 3.0;\ninclude "stdgates.inc";\nqubit[12] q;\nbit[2] c;\nbit[12] d;',
        *brickwork(12, 30, 0.7),
        "d = measure q;\nh q;",
        "c[0] = measure q[2];\nif (c[0]) x q[2];",
        "" if IS_CONTROL else "c[0] = 0;",
        "if (c == 0) x q[3];",
        *brickwork(12, 60, 0.4),
    ]
    (path := folder / "circuit.qasm").write_text("\n".join(lines))
    command = "submit", path, "--max-bond", 32, "--shots", 5000, "--seed", 5, "--key", "mine"
    with OneHost(folder, "--nodes", 2, program=release("7a6028b3")) as cluster:
        run = cluster.must(*command)
        until("some shots are saved", lambda: cluster.status(run).get("members_done"))
        cluster.down()
        cluster.program = BONDCHAIN
        cluster.up()
        until("the job pauses", lambda: cluster.status(run).get("needs") == "new_program")
        saved = cluster.status(run)["members_done"]
        again, resumed = cluster.call(*command), cluster.call("resume", run, "--new-arithmetic")
        if again.returncode and resumed.returncode:
            verdict(
                True, f"with {saved} saved, it needs {cluster.status(run)['needs']}: {again.stderr[:150]}"
            )
        until("more shots are saved", lambda: cluster.status(run).get("members_done", 0) > saved)
        verdict(False, "the job goes on")
