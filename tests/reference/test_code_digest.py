import pytest

from bondchain.reference.code_digest import c_digest

C = """/* Why. */
#define FROM 350 /* Measured. */
char *s = "/* a */";
int x = 1; // One.
int y = fail(code, "the site is too large");
"""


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
