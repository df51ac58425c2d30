import errno
import os
from types import SimpleNamespace

import pytest
import xxhash

from bondchain.errors import Corrupt
from bondchain.protocol.files import DAMAGED, FORMATTED, UNREADABLE, FetchError, Listing, Transfer, size_of
from bondchain.protocol.tasks import EndDrain, RecordDrain
from bondchain.runtime.disk import Disk, FileSystem, SyncTimer
from bondchain.runtime.tasks import perform
from bondchain.schemas.shards import content_of


def write(disk: Disk, folder: str, data: bytes) -> str:
    return disk.write(folder, ".npz", lambda file: file.write(data))


def test_a_file_is_named_by_its_bytes(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    name = write(disk, "r1/checkpoint-1", b"sites")
    assert disk.scan(()) == {name} and size_of(name) == 5
    assert content_of(write(disk, "r2/input", b"sites")) == content_of(name)
    with disk.open(name) as file:
        assert file.read() == b"sites"


def test_a_swapped_file_is_refused_and_named_as_damaged(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    older, newer = write(disk, "r1/checkpoint-1", b"older"), write(disk, "r1/checkpoint-2", b"newer")
    (tmp_path / newer).write_bytes(b"older")
    with pytest.raises(Corrupt):
        disk.open(newer)
    assert disk.scan(()) == {older, f"{newer}.damaged"}


@pytest.mark.parametrize("is_preallocated", [False, True])
def test_a_file_that_is_being_copied_in_gets_its_name_back_once_it_is_whole(tmp_path, is_preallocated):
    disk = Disk(FileSystem(tmp_path))
    name = write(disk, "r1/checkpoint-1", b"first, second")
    with (tmp_path / name).open("wb", buffering=0) as copy:
        copy.truncate(size_of(name) * is_preallocated)
        copy.write(b"first")
        with pytest.raises(Corrupt):
            disk.open(name)
        disk.try_again(name + DAMAGED)
        assert disk.scan(()) == {name + DAMAGED}
        copy.write(b", second")
    disk.try_again(name + DAMAGED)
    assert disk.scan(()) == {name}


def test_a_copy_that_was_broken_off_makes_way_for_the_next(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    name = write(disk, "r1/checkpoint-1", b"first, second")
    (tmp_path / name).write_bytes(b"first")
    with pytest.raises(Corrupt):
        disk.open(name)
    (tmp_path / name).write_bytes(b"first, second")
    assert name in disk.scan(())
    disk.try_again(name + DAMAGED)
    assert disk.scan(()) == {name}


def test_a_short_file_is_never_listed_as_a_copy(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    name = write(disk, "r1/input", b"a program")
    (tmp_path / name).write_bytes(b"a pro")
    assert name not in disk.scan(())
    assert disk.scan(()) == {f"{name}.damaged"}


def test_a_failed_write_or_a_damaged_copy_leaves_nothing(tmp_path):
    name = write(Disk(FileSystem(tmp_path / "there")), "r1/input", b"right")
    here = Disk(FileSystem(tmp_path / "here"), fetch=lambda *_: [b"wrong"])
    with pytest.raises(FetchError):
        here.obtain(Transfer(name, name, "there"))
    with pytest.raises(ZeroDivisionError):
        here.write("r1/input", ".npz", lambda file: file.write(b"half") / 0)
    assert here.scan(()) == set()


def test_no_name_leads_out_of_the_folder_or_to_another_file(tmp_path):
    disk = Disk(FileSystem(tmp_path / "data"), fetch=lambda *_: [b"sites"])
    sound, token = write(disk, "r1/input", b"sites"), tmp_path / "operator.token"
    token.write_text("secret")
    content, before = content_of(sound), set(tmp_path.rglob("*"))
    for name in (
        f"{tmp_path}/outside/{content}",
        f"../outside/{content}",
        f"r1/../../{content}",
        "r1/input/../../../operator.token",
        f"{sound}/",
        f"{sound}\n",
    ):
        with pytest.raises(FetchError):
            disk.obtain(Transfer(name, name, "guest"))
        with pytest.raises(FileNotFoundError):
            disk.open(name)
    assert set(tmp_path.rglob("*")) == before


class FailingReads(FileSystem):
    """Opening any file raises `error`, if that is set."""

    error: int | None = None

    def open(self, name):
        file = super().open(name)
        if self.error:
            file.close()
            raise OSError(self.error, "it fails")
        return file


def set_aside(folder, error: int, kind: str = "points") -> tuple[FailingReads, Disk, str]:
    disk = Disk(system := FailingReads(folder))
    name, system.error = write(disk, f"r1/{kind}", b"gates"), error
    with pytest.raises(Corrupt):
        disk.open(name)
    assert Disk(system).scan(()) == {name + UNREADABLE}  # The file keeper may be another process.
    return system, disk, name


@pytest.mark.parametrize(
    ("kind", "error"), [("points", errno.EIO), ("points", errno.EACCES), ("input", errno.EIO)]
)
def test_a_file_that_reads_again_is_taken_back(tmp_path, kind, error):
    system, disk, name = set_aside(tmp_path, error, kind)
    for _ in range(100):
        with pytest.raises(OSError, match="it fails"):
            disk.try_again(name + UNREADABLE)
    assert disk.scan(()) == {name + UNREADABLE}
    system.error = None
    disk.try_again(name + UNREADABLE)
    assert disk.scan(()) == {name}


def test_a_bad_file_is_unlisted_even_if_the_disk_refuses_every_change(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EROFS, "Read-only file system")

    disk = Disk(system := FailingReads(tmp_path))
    unreadable, damaged = write(disk, "r1/input", b"gates"), write(disk, "r2/input", b"sites")
    (tmp_path / damaged).write_bytes(b"sitez")
    monkeypatch.setattr(system, "rename", refuse)
    monkeypatch.setattr(system, "remove", refuse)
    for name, system.error in (unreadable, errno.EIO), (damaged, None):
        with pytest.raises(Corrupt):
            disk.open(name)
    assert disk.scan(()) == {unreadable + UNREADABLE, damaged + UNREADABLE}


def test_a_file_whose_folder_failed_to_sync_is_no_copy_until_it_has_been_renamed_again(tmp_path, monkeypatch):
    """A second sync may report success for what the first has lost."""

    def fail(_):
        raise OSError(errno.EIO, "it fails")

    disk = Disk(system := FileSystem(tmp_path))
    with monkeypatch.context() as failing:
        failing.setattr(system, "sync_folder", fail)
        with pytest.raises(OSError, match="it fails"):
            write(disk, "r1/points", b"values")
    (listed,) = disk.scan(())
    assert listed.endswith(UNREADABLE)
    disk.try_again(listed)
    assert disk.scan(()) == {listed.removesuffix(UNREADABLE)}


def test_a_lack_of_handles_is_not_held_against_a_file(tmp_path):
    disk = Disk(system := FailingReads(tmp_path))
    name, system.error = write(disk, "r1/input", b"gates"), errno.EMFILE
    with pytest.raises(OSError, match="it fails"):
        disk.open(name)
    assert disk.scan(()) == {name}


def test_a_link_that_leads_nowhere_is_no_copy(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    path = tmp_path / write(disk, "r1/input", b"gates")
    path.unlink()
    path.symlink_to(tmp_path / "nowhere")
    assert disk.scan(()) == set()


def lookalikes() -> tuple[bytes, bytes]:
    """Two files with one XXH3 digest. Where a word's low half equals the hash's constant, the hash only adds
    the word up, so what is taken from one such word can be given to another."""
    constants = bytes.fromhex("b8fe6c39"), bytes.fromhex("7c01812c")

    def file(*high_halves: int) -> bytes:
        words = (low + high.to_bytes(4, "little") for low, high in zip(constants, high_halves, strict=True))
        return b"".join(word.ljust(64, b"\0") for word in words).ljust(1024, b"\0")

    assert xxhash.xxh3_128_digest(file(1, 0)) == xxhash.xxh3_128_digest(file(0, 1))
    return file(1, 0), file(0, 1)


def test_a_lookalike_gets_another_name(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    assert len({write(disk, "r1/input", data) for data in lookalikes()}) == 2


def test_a_file_with_an_old_name_is_read_and_copied_but_only_for_its_own_run(tmp_path):
    content = f"{xxhash.xxh3_128_hexdigest(b'gates')}-5.program"
    old, working_copy = f"r1/input/{content}", f"r1/work/{content}"
    (tmp_path / "r1/input").mkdir(parents=True)
    (tmp_path / old).write_bytes(b"gates")
    disk = Disk(FileSystem(tmp_path))
    listing = Listing(disk.scan(()))
    assert not listing.has_content(f"r2/input/{content}")
    disk.obtain(Transfer(working_copy, listing.name_for(working_copy), None))
    assert disk.load([Transfer(working_copy, working_copy, None)]) == b"gates"

    (tmp_path / old).write_bytes(b"gatez")
    with pytest.raises(Corrupt):
        disk.open(old)


def test_a_program_with_a_new_name_serves_every_job_and_a_shard_only_its_own(tmp_path):
    name = Disk(FileSystem(tmp_path)).write("r1/input", ".program", lambda file: file.write(b"gates"))
    assert Listing([name]).name_for(f"r2/input/{content_of(name)}") == name
    shard = write(Disk(FileSystem(tmp_path)), "r1/checkpoint-1", b"sites")
    assert Listing([shard]).name_for(f"r1_64/checkpoint-2/{content_of(shard)}") == shard
    assert not Listing([shard]).has_content(f"r2/checkpoint-1/{content_of(shard)}")


def test_only_a_lasting_spell_of_slow_syncs_makes_a_disk_slow(monkeypatch):
    timer, now_s = SyncTimer(), 0.0
    monkeypatch.setattr("bondchain.runtime.disk.time", SimpleNamespace(monotonic=lambda: now_s))

    def sync(took_s: float, size_bytes: int = 0) -> float:
        nonlocal now_s
        with timer.timing(size_bytes):
            now_s += took_s
        return timer.slow_sync_s()

    assert [sync(1.5), sync(0.0), sync(1.5), sync(4.0, size_bytes=2**28)] == [0, 0, 0, 0]
    assert [sync(1.0), sync(1.0), sync(0.5), sync(0.0)] == [0, 1.0, 0.5, 0]
    with timer.timing():
        now_s += 3
        assert timer.slow_sync_s() == 3
    now_s += 10
    assert timer.slow_sync_s() == 0


def test_a_half_written_file_goes_once_its_writer_has_and_no_sooner(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    (tmp_path / "r1/points").mkdir(parents=True)
    (left := tmp_path / "r1/points/0123456789abcdef.part").write_bytes(b"half")

    def stall(file):
        for path in left.parent.iterdir():
            os.utime(path, (0, 0))
        Disk(FileSystem(tmp_path)).scan(())
        file.write(b"whole")

    name = disk.write("r1/points", ".1.point", stall)
    assert disk.scan(()) == {name}


def test_a_run_leaves_no_empty_folder(tmp_path):
    """As on a machine that has only computed for it."""
    disk = Disk(FileSystem(tmp_path))
    write(disk, "r1/work", b"program")
    point = write(disk, "r1/points", b"abandoned")
    disk.delete("r1/work")
    assert disk.scan(()) == {point}
    disk.delete(point)
    write(disk, "r2_64/checkpoint-1", b"sites")
    disk.delete("r2_64/checkpoint-1")
    assert list(tmp_path.iterdir()) == []


def test_the_deletion_of_a_checkpoint_is_synced_even_if_its_runs_folder_goes_too(tmp_path, monkeypatch):
    disk, synced = Disk(FileSystem(tmp_path)), []
    folders = [f"r1/checkpoint-{serial}-kqxwbd-44b558029836-layer-5" for serial in (1, 2)]
    for folder in folders:
        write(disk, folder, b"sites")
    monkeypatch.setattr("bondchain.runtime.disk.sync", synced.append)
    for folder in folders:
        disk.delete(folder)
    assert synced == [tmp_path / "r1", tmp_path]


def test_a_write_outlasts_the_removal_of_its_empty_folder(tmp_path, monkeypatch):
    system, removals = FileSystem(tmp_path), ["r1/points"]

    def make_folder(folder):
        FileSystem.make_folder(system, folder)
        if removals:
            system.remove_folder(removals.pop())

    monkeypatch.setattr(system, "make_folder", make_folder)
    name = write(disk := Disk(system), "r1/points", b"values")
    assert disk.scan(()) == {name}


def test_the_file_drained_comes_and_goes_only_for_its_own_drain(tmp_path):
    disk = Disk(FileSystem(tmp_path))
    known = frozenset({write(disk, "r1/checkpoint-1", b"sites")})
    assert perform(RecordDrain("7_a_1", known), disk) == ""  # The folder is not formatted.
    known |= {disk.mark(FORMATTED)}
    assert perform(RecordDrain("7_a_1", frozenset()), disk) == ""  # Nobody has seen to that file.
    assert perform(RecordDrain("7_a_1", known), disk) == "7_a_1"
    assert "may be wiped" in (tmp_path / "DRAINED").read_text() and disk.scan(()) == known
    assert perform(EndDrain("3_b_1"), disk) == "7_a_1"
    assert perform(EndDrain("7_a_1"), disk) == "" and not (tmp_path / "DRAINED").exists()


@pytest.mark.parametrize("content", [b"", b"\xff" * 1000, b"drain: ../../x\n"])
def test_a_file_drained_that_is_damaged_or_made_by_hand_holds_all_the_same(tmp_path, content):
    (tmp_path / "DRAINED").write_bytes(content)
    disk = Disk(FileSystem(tmp_path))
    assert disk.drain_id() == "unknown" and perform(EndDrain("unknown"), disk) == ""


def test_a_folder_that_another_thread_has_just_made_has_not_vanished(tmp_path, monkeypatch):
    system = FileSystem(tmp_path / "data")

    def look_just_before_it_is_made(path):
        monkeypatch.undo()
        path.mkdir(), system.check_root()
        return False

    monkeypatch.setattr(type(tmp_path), "exists", look_just_before_it_is_made)
    system.check_root()
    system.root.rmdir()
    with pytest.raises(OSError, match="has vanished"):
        system.check_root()


@pytest.mark.parametrize("closed", ["lost+found", "snapshots", "r1", "r1/points", "identity"])
def test_a_closed_folder_fails_a_scan_only_if_it_is_ours(tmp_path, monkeypatch, closed):
    """Root may read any folder, so the refusal is made up."""
    disk, scandir = Disk(FileSystem(tmp_path)), os.scandir
    name = write(disk, "r1/points", b"values")
    (tmp_path / closed).mkdir(exist_ok=True)

    def refusing(path):
        if str(path).rstrip("/") == str(tmp_path / closed):
            raise PermissionError(errno.EACCES, "Permission denied", path)
        return scandir(path)

    monkeypatch.setattr(os, "scandir", refusing)
    if closed in ("lost+found", "snapshots"):
        assert disk.scan(()) == {name}
    else:
        with pytest.raises(PermissionError):
            disk.scan(())
