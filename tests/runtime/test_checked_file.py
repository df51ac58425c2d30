import io
import os
import random
import zipfile

import pytest

from bondchain.errors import Corrupt
from bondchain.runtime.disk import Disk, FileSystem

DATA = random.Random(0).randbytes(300_000)


def written(folder, data=DATA):
    disk = Disk(FileSystem(folder))
    return disk, disk.write("r1/work", ".program", lambda file: file.write(data))


@pytest.mark.parametrize("size", [0, 1, 2**16, 2**16 + 1, len(DATA)])
def test_it_reads_as_any_file_does(tmp_path, size):
    disk, name = written(tmp_path, DATA[:size])
    plain, draw = io.BytesIO(DATA[:size]), random.Random(size)
    with disk.open(name) as file:
        for _ in range(200):
            whence = draw.choice([io.SEEK_SET, io.SEEK_CUR, io.SEEK_END])
            offset = draw.randint(0 if whence == io.SEEK_SET else -size - 2, size + 2)
            assert file.seek(offset, whence) == plain.seek(offset, whence)
            count = draw.choice([-1, 0, 1, 100, 70_000, 10**6])
            assert (file.read(count), file.tell()) == (plain.read(count), plain.tell())


def overwrite(path):
    with path.open("r+b") as file:
        file.seek(100_000)
        file.write(b"other angles")


@pytest.mark.parametrize("harm", [overwrite, lambda path: os.truncate(path, 100_001)])
def test_a_file_that_changes_while_it_is_open_gives_no_wrong_byte_and_is_unlisted(tmp_path, harm):
    disk, name = written(tmp_path)
    file = disk.open(name)
    harm(tmp_path / name)
    assert file.read(1000) == DATA[:1000]
    file.seek(100_000)
    with pytest.raises(Corrupt):
        file.read(8)
    assert name not in disk.scan(())


def test_damage_to_an_open_file_spares_the_sound_copy_that_has_taken_its_name(tmp_path):
    disk, name = written(tmp_path)
    file = disk.open(name)
    overwrite(tmp_path / name)
    written(tmp_path)
    with pytest.raises(Corrupt):
        file.read()
    assert disk.scan(()) == {name}


def test_damage_is_not_disguised_by_the_reader(tmp_path):
    """Any other error would be held against the run."""
    with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
        archive.writestr("sites", DATA)
    disk, name = written(tmp_path, packed.getvalue())
    file = disk.open(name)
    file.read(1)
    os.truncate(tmp_path / name, 0)
    with pytest.raises(Corrupt), file:
        zipfile.ZipFile(file)
