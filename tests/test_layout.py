"""Rules that keep the source easy to find one's way in. `make lint` holds the imports to theirs."""

import ast
import re
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src" / "bondchain"


def test_no_two_types_share_a_name():
    places = defaultdict(list)
    for path in PACKAGE.rglob("*.py"):
        for node in ast.parse(path.read_text()).body:
            if isinstance(node, ast.ClassDef):
                places[node.name.lstrip("_")].append(str(path.relative_to(PACKAGE)))
    assert {name: paths for name, paths in places.items() if len(paths) > 1} == {}


def test_each_folder_lists_its_modules():
    def is_listed(path):
        opening = ast.get_docstring(ast.parse(path.with_name("__init__.py").read_text())) or ""
        return re.search(rf"\b{path.name}", opening)

    modules = (path for path in PACKAGE.glob("*/**/*.py") if not path.name.startswith("__"))
    assert [path for path in modules if not is_listed(path)] == []


def test_the_architecture_names_only_files_that_exist():
    named = re.findall(r"`([\w/]+(?:\.py|\.c|/))`", (ROOT / "docs" / "architecture.md").read_text())
    assert len(named) > 50
    assert [name for name in named if not ((PACKAGE / name).exists() or (ROOT / name).exists())] == []


def test_the_promises_name_only_checks_of_the_campaign_that_exist():
    named = re.findall(r"`faults\.([a-z_]+)`", (ROOT / "tests" / "promises.md").read_text())
    source = "".join(path.read_text() for path in (ROOT / "tests" / "faults" / "promises").glob("*.py"))
    assert len(named) > 20
    assert [name for name in named if f"def {name}(" not in source] == []


def test_no_name_of_a_test_goes_on_from_another():
    source = "".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    assert re.findall(r"def (test_(?:so|nor|but|and)_\w*)", source) == []


README, _, KNOWN_ISSUES = (ROOT / "README.md").read_text().partition("\n## Known issues\n")
NO_TEST = "*No test yet.*"
EXPECTS_A_FAILURE = re.compile(r"pytest\.mark\.xfail|\bopen_bug\(")


def bugs_in(text):
    return re.findall(r"^- .*", text, re.MULTILINE)


def links_to_tests(text):
    """Each as its file and the name of its test, which may be empty."""
    return re.findall(r"\]\((tests/[\w/]+\.py)#?(\w*)\)", text)


def linked_tests():
    return links_to_tests("\n".join(bugs_in(KNOWN_ISSUES)))


def test_the_readme_is_short_above_its_known_issues():
    assert len(README.split()) <= 1000


def test_the_readme_counts_the_open_bugs_of_each_kind_and_those_without_a_test():
    opening, *parts = re.split(
        r"^(?:### |<details><summary>).* \((\d+)\).*", KNOWN_ISSUES, flags=re.MULTILINE
    )
    counts = [len(bugs_in(kind)) for kind in parts[1::2]]
    assert list(map(int, parts[::2])) == counts and all(counts) and not bugs_in(opening)
    assert list(map(int, re.findall(r"\d+", opening))) == [sum(counts), KNOWN_ISSUES.count(NO_TEST)]


def test_lost_data_and_wrong_answers_are_not_folded_away():
    in_the_open, _, folded = KNOWN_ISSUES.partition("<details>")
    assert re.findall(r"^### (.*) \(", in_the_open, re.MULTILINE) == ["Lost data", "Wrong answers"]
    assert "###" not in folded


def test_each_open_bug_has_one_line_which_links_to_its_test_or_says_that_it_has_none():
    bugs = bugs_in(KNOWN_ISSUES)
    assert [bug for bug in bugs if bool(links_to_tests(bug)) == (NO_TEST in bug)] == []
    assert len(set(bugs)) == len(bugs)
    assert not links_to_tests((ROOT / "docs" / "known-issues.md").read_text().replace("](../", "]("))


def test_the_known_issues_link_to_just_the_files_that_expect_a_failure():
    expecting = {*ROOT.glob("tests/open_bugs/*/*.py")}
    expecting |= {
        path for path in ROOT.glob("tests/**/test_*.py") if EXPECTS_A_FAILURE.search(path.read_text())
    }
    expecting -= {ROOT / "tests/open_bugs/test_scripts.py"}
    assert {ROOT / path for path, _ in linked_tests()} == expecting


def test_each_script_and_test_among_the_open_bugs_is_linked_once():
    found = [(path, "") for path in ROOT.glob("tests/open_bugs/*/*.py")]
    for path in ROOT.glob("tests/open_bugs/test_*.py"):
        if path.name != "test_scripts.py":
            found += [(path, name) for name in re.findall(r"^def (test_\w+)", path.read_text(), re.MULTILINE)]
    linked = [(ROOT / path, name) for path, name in linked_tests() if path.startswith("tests/open_bugs/")]
    assert sorted(linked) == sorted(found)


def test_the_known_issues_and_the_promises_agree_on_what_is_broken():
    promises = (ROOT / "tests" / "promises.md").read_text()
    marked = re.findall(r"^\| (P\w+) .*\[known issue\]", promises, re.MULTILINE)
    assert set(marked) == set(re.findall(r"\bP\d+[a-z]?\b", KNOWN_ISSUES))
