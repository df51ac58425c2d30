"""inputs.md: files with pytket's `hqslib1.inc` are read.

The scene: a file also declares the library's `sleep` as `opaque`. Commit 7a6028b3 ran it, and now it "has no
definition". So too for `order2`. The cause: `version_2.Rewriter._is_barrier` lets a declaration with no body
win over the library. The control leaves the declaration out.
"""

from pathlib import Path

from common import CONTROL, main, run

from bondchain import BadInput


def scene():
    declaration, path = "" if CONTROL else "opaque sleep(t) a;", Path("circuit.qasm")
    path.write_text(
        f'OPENQASM 2.0;\ninclude "hqslib1.inc";\n{declaration}\nqreg q[1];\nsleep(1) q[0];\nx q[0];\n'
    )
    try:
        (value,) = run(path, 4, "Z0").values
    except BadInput as error:
        return True, f"refused: {' '.join(str(error).split())}"
    return value > 0, f"Z = {value:g}, for -1"


main(scene)
