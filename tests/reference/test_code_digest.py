import pytest

from bondchain.reference.code_digest import c_digest, python_digest

C = """/* Why. */
#define FROM 350 /* Measured. */
char *s = "/* a */";
int x = 1; // One.
int y = fail(code, "the site is too large");
"""
PYTHON = '''"""Why."""
FIX = "raise the cap a little."

def f(x):
    """It's "one"."""
    y = "# a", "ab,bc->ac"  # One.
    assert x, "no x"
    if x > 1:
        raise ValueError(f"{x}?")
    return f"there are {x} of them"
'''


@pytest.mark.parametrize(
    ("old", "new", "matters"),
    [
        ("350", "351", True),
        ("/* a */", "/* b */", True),
        ("*/\nchar", "*/ char", True),
        ("code", "other", True),
        ("Why.", "It's\n * why.", False),
        (" // One.", "\n", False),
        (' "the site is too large"', '\n    "this site has "\n    "more values than fit"', False),
    ],
)
def test_in_c_code_counts_and_wording_does_not(tmp_path, old, new, matters):
    (path := tmp_path / "a.c").write_text(C)
    before = c_digest([path])
    path.write_text(C.replace(old, new))
    assert (c_digest([path]) != before) == matters


def test_flags_count():
    assert c_digest([], ["-O3"]) != c_digest([], ["-Ofast"])


@pytest.mark.parametrize(
    ("old", "new", "matters"),
    [
        ("# a", "# b", True),
        ("->ac", "->ca", True),
        ("x > 1", "x > 1.0", True),
        ("assert x", "assert not x", True),
        ("    return", "        return", True),
        ("It's", "It\n    is", False),
        ('"""Why."""\n', "", False),
        ("  # One.", "\n    # It's one.", False),
        ("no x", "x is missing", False),
        ('f"{x}?"', '\n"too many",\nf"take {x - 1} away",\n', False),
        ('"raise the cap a little."', '(\n"raise the cap, "\n"or the cutoff."\n)', False),
        ("there are {x} of them", "we found {x:,} in all", False),
    ],
)
def test_in_python_code_counts_and_wording_does_not(tmp_path, old, new, matters):
    (path := tmp_path / "a.py").write_text(PYTHON)
    before = python_digest([path], tmp_path / "cache")
    path.write_text(PYTHON.replace(old, new))
    assert (python_digest([path], tmp_path / "cache") != before) == matters


def test_a_damaged_cache_is_not_believed(tmp_path):
    (path := tmp_path / "a.py").write_text(PYTHON)
    digest = python_digest([path], tmp_path / "cache")
    cache = tmp_path / "cache"
    for damaged in "0" + cache.read_text(), "":
        cache.write_text(damaged)
        assert python_digest([path], tmp_path / "cache") == digest
