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


def known_issues():
    return (ROOT / "docs" / "known-issues.md").read_text().partition("\n## Lesser limits\n")[0]


def test_the_readme_is_short_and_counts_the_open_bugs_of_each_kind():
    readme, kinds = (ROOT / "README.md").read_text(), known_issues().split("\n## ")[1:-1]
    counts = [len(re.findall(r"^\| ", kind, re.MULTILINE)) - 1 for kind in kinds]
    summary = readme.partition("\n## Known issues\n")[2]
    assert list(map(int, re.findall(r"\d+", summary))) == [sum(counts), *counts]
    assert len(readme.split()) <= 1000


def test_each_script_of_an_open_bug_has_its_line_in_the_known_issues():
    scripts = [str(path.relative_to(ROOT)) for path in ROOT.glob("tests/open_bugs/*/*.py")]
    assert sorted(re.findall(r"\]\(\.\./(tests/open_bugs/\S+?)\)", known_issues())) == sorted(scripts)


def test_the_known_issues_and_the_promises_agree_on_what_is_broken():
    promises, issues = (ROOT / "tests" / "promises.md").read_text(), known_issues()
    marked = re.findall(r"^\| (P\w+) .*\[known issue\]", promises, re.MULTILINE)
    assert set(marked) == set(re.findall(r"\bP\d+[a-z]?\b", issues))
