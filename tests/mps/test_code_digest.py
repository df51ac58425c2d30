import pytest

from bondchain.mps.code_digest import code_digest

C = '/* Why. */\n#define FROM 350 /* Measured. */\nchar *s = "/* a */";\nint x = 1; // One.\n'
PYTHON = '"""Why."""\n\ndef f():\n    """It\'s "one"."""\n    x = "# a"  # One.\n    return """b"""\n'


@pytest.mark.parametrize(
    ("name", "text", "old", "new", "matters"),
    [
        ("a.c", C, "350", "351", True),
        ("a.c", C, "/* a */", "/* b */", True),
        ("a.c", C, "Why.", "It's\n * why.", False),
        ("a.c", C, " // One.", "\n", False),
        ("a.py", PYTHON, "# a", "# b", True),
        ("a.py", PYTHON, '"""b', '"""c', True),
        ("a.py", PYTHON, "    return", "return", True),
        ("a.py", PYTHON, "It's", "It\n    is", False),
        ("a.py", PYTHON, "  # One.", "\n    # It's one.", False),
    ],
)
def test_code_counts_and_remarks_do_not(tmp_path, name, text, old, new, matters):
    (path := tmp_path / name).write_text(text)
    before = code_digest([path])
    path.write_text(text.replace(old, new))
    assert (code_digest([path]) != before) == matters


def test_flags_count():
    assert code_digest([], ["-O3"]) != code_digest([], ["-Ofast"])
