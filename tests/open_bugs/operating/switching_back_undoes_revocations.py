"""P61: a revoked token stays revoked.

A cluster of release 0.2 is backed up and upgraded, a token is revoked, and the operator switches back as the
guide says. Release 0.2 reads no file of revocations, so the token works again. The control revokes it before
the backup. That release is built from this repository's history.

Found by a model, in an independent test of the operator's tools.
"""

import shutil
import sys

from tests.open_bugs.clusters import OneHost, as_user
from tests.open_bugs.scenes import CONTROL, FOLDER, ROOT, call, must, verdict

SOURCE, BACKUP, OLD = FOLDER / "0.2", FOLDER / "backup", FOLDER / "bondchain"


def build_old_release():
    must("-C", ROOT, "archive", "--output", FOLDER / "0.2.tar", "24e3b521", program="git")
    shutil.unpack_archive(FOLDER / "0.2.tar", SOURCE)
    setup = SOURCE / "setup.py"
    setup.write_text(setup.read_text().replace("-O3", "-O0"))  # No circuit is run, and this builds sooner.
    must("-m", "pip", "install", "--no-deps", "--target", FOLDER / "built", SOURCE, program=sys.executable)
    OLD.write_text(f'#!/bin/sh\nPYTHONPATH={FOLDER}/built exec {sys.executable} -m bondchain.cli "$@"\n')
    OLD.chmod(0o755)


class OldRelease(OneHost):
    def call(self, *arguments):
        return super().call(*arguments, program=OLD)

    def must(self, *arguments):
        return super().must(*arguments, program=OLD)


build_old_release()
with OldRelease(FOLDER, "--nodes", 1) as old:
    token = old.must("token", "create", "ada")
    if CONTROL:
        old.must("token", "revoke", "ada")
shutil.copytree(old.dir, BACKUP)
with OneHost(FOLDER) as new:
    if not CONTROL:
        new.must("token", "revoke", "ada")
aside = new.dir.rename(FOLDER / "aside")
BACKUP.rename(old.dir)
for path in aside.rglob("revocations*"):
    shutil.copy(path, old.dir / path.relative_to(aside))
with old:
    is_let_in = call("queue", program=OLD, env=as_user(old.url, token)).returncode == 0
verdict(is_let_in, f"after the switch back, the revoked token is {'let in' if is_let_in else 'refused'}")
