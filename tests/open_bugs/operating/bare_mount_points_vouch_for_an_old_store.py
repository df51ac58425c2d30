"""P89: a store that is put back brings back no revoked token.

The coordinator's host is put back from a copy that is older than the revocation of an operator's token. Both
workers start before their disks are mounted. They count as heard, so the revoked token makes a new one, which
still works once the disks are there. The control mounts the disks first.

Found by a model, in an independent test of the reading of revocations from a late disk.
"""

import shutil

from tests.open_bugs.clusters import Fixed, as_user
from tests.open_bugs.scenes import CONTROL, FOLDER, call, verdict, wait_for

WORKERS = "a", "b"


def mount(machine, folder):
    (link := FOLDER / "link").symlink_to(folder)
    link.replace(cluster.disk(machine))


def as_holder(token, *arguments):
    env = as_user(f"http://{cluster.hosts['head1']}:{cluster.port + 1}", token)
    return call(*arguments, env=env, timeout=10)


def remembers(machine):
    return (path := cluster.disk(machine) / "revocations").exists() and " token/" in path.read_text()


with Fixed(FOLDER, WORKERS) as cluster:
    cluster.up()
    eve = cluster.must("token", "create", "eve", "--operator")
    cluster.kill("head1")
    cluster.copy_head("old")
    shutil.copytree(FOLDER / "keys", FOLDER / "old/keys")
    cluster.up("head1")
    cluster.must("token", "revoke", "eve")
    wait_for("the workers' files", lambda: all(map(remembers, WORKERS)))
    cluster.kill("head1", *WORKERS)

    cluster.put_head_back("old")
    shutil.rmtree(FOLDER / "keys")
    shutil.copytree(FOLDER / "old/keys", FOLDER / "keys")
    disks = {name: cluster.disk(name).rename(FOLDER / f"disk-{name}") for name in WORKERS}
    for name in WORKERS:
        (bare := FOLDER / f"bare-{name}").mkdir()
        mount(name, disks[name] if CONTROL else bare)
    cluster.up()
    heir = as_holder(eve, "token", "create", "heir", "--operator").stdout.strip()
    for name in WORKERS:
        mount(name, disks[name])
    wait_for("the revocation", lambda: "revoked" in as_holder(eve, "queue").stderr)
    lasts = bool(heir) and as_holder(heir, "token", "list").returncode == 0
verdict(lasts, f"the revoked token has made {'an' if lasts else 'no'} operator's token that lasts")
