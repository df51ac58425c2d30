"""Writes python.md, the reference for the Python interface, from the docstrings of the public names.

    .venv/bin/python docs/make_python_reference.py

An attribute has no docstring, so the comment at the end of its line, or else the one above it, stands in.
tests/test_python_reference.py fails if the page is out of date, or if a public name has no description.
"""

import ast
import inspect
import re
import textwrap
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import bondchain
from bondchain import client, primitives
from bondchain.planning.plan import Plan

PAGE = Path(__file__).with_name("python.md")
OPENING = """\
# The Python interface

<!-- Do not edit this page. Change the docstrings, and run docs/make_python_reference.py. -->

[The tutorial](tutorial.md) has examples.
"""
FIRST = [
    "run",
    "evolve",
    "ground_state",
    "plan",
    "load",
    "overlap",
    "gradient",
    "weighted_sum",
    "Result",
    "Series",
    "WeightedSum",
    "State",
    "Plan",
    "Estimator",
    "EstimatorGradient",
    "Sampler",
    "Backend",
]
# These have no underscore only because other modules of ours, or Qiskit, use them.
INTERNAL = {
    "Result": {"held_count", "with_origin", "with_state"},
    "Series": {"request"},
    "State": {"__init__", "as_folder", "check_suits", "start_sites", "survey"},
    "Backend": {"get_scheduling_stage_plugin", "get_translation_stage_plugin", "max_circuits", "simulator"},
    "Client": {"as_operator", "check_is_not_extended", "is_same_as", "run_of_command", "state", "survey"},
}
WITH_KEYS_OF_JSON = (bondchain.Result, bondchain.Series)  # formats.md describes their fields.


def public_names() -> dict[str, Any]:
    modules = bondchain, primitives, client
    found = {f"{each.__name__}.{name}": getattr(each, name) for each in modules for name in each.__all__}
    found["Plan"] = Plan  # `plan` returns one, so nobody has to import it.
    places = {name: place for place, name in enumerate(FIRST)}
    return dict(sorted(found.items(), key=lambda item: places.get(item[1].__name__, len(FIRST))))


def page() -> str:
    links, blocks = [], []
    for name, thing in public_names().items():
        sort, describe = ("Class", class_blocks) if inspect.isclass(thing) else ("Function", function_blocks)
        links.append(f"[`{thing.__name__}`](#{sort.lower()}-{thing.__name__.lower()})")
        blocks += [f"## {sort} `{thing.__name__}`", *describe(name, thing)]
    return "\n\n".join(block.rstrip() for block in [OPENING, ", ".join(links), *blocks] if block) + "\n"


def method_item(name: str, method: Any) -> str:
    text = " ".join(markdown(described(name, method.__doc__)).split())
    return f"- `{' '.join(call(name, method).split())}`: {text}"


def function_blocks(name: str, function: Any) -> Iterator[str]:
    text, *sections = re.split(r"^\s*(?:Args|Options):$", described(name, function.__doc__), flags=re.M)
    yield call(name, function)
    yield markdown(text)
    names = "|".join(inspect.signature(function).parameters)
    _, *entries = re.split(rf"^\s+({names}): ", "\n".join(sections), flags=re.M)
    yield table("Argument", dict(zip(entries[::2], entries[1::2], strict=True)))


def class_blocks(name: str, kind: type) -> Iterator[str]:
    attributes, methods = {}, []
    for member, (node, comment) in members_of(kind).items():
        if isinstance(node, ast.AnnAssign) and kind in WITH_KEYS_OF_JSON:
            continue
        if not isinstance(node, ast.FunctionDef):
            attributes[member] = described(f"{name}.{member}", comment)
        elif callable(getattr(kind, member)):
            methods.append(member)
        else:
            attributes[member] = described(f"{name}.{member}", getattr(kind, member).__doc__)

    yield markdown(described(name, kind.__doc__))
    if issubclass(kind, Exception):
        yield f"`{name}` is a subclass of `{kind.__mro__[1].__name__}`."
    elif "__init__" in vars(kind) and "__init__" not in INTERNAL.get(kind.__name__, ()):
        yield from function_blocks(name, vars(kind)["__init__"])
    if kind is bondchain.Series:
        shared = [each for each in attributes if hasattr(bondchain.Result, each) and each != "spectra"]
        attributes = {each: text for each, text in attributes.items() if each not in shared}
        yield f"These are as in `Result`, with one entry for each point: `{'`, `'.join(shared)}`."
    yield table("Attribute", attributes)
    if kind in WITH_KEYS_OF_JSON:
        yield "Each key of [its JSON](formats.md#results) is an attribute too."
    yield "\n".join(method_item(f"{kind.__name__}.{each}", getattr(kind, each)) for each in methods)


def members_of(kind: type) -> dict[str, tuple[ast.stmt, str]]:
    """The public names that a class or our bases of it define, each with its statement and its comment."""
    members = {}
    for base in reversed([each for each in kind.__mro__ if each.__module__.startswith("bondchain.")]):
        lines, _ = inspect.getsourcelines(base)
        for node in ast.parse("".join(lines)).body[0].body:
            match node:
                case ast.FunctionDef(name) | ast.Assign([ast.Name(name)]) | ast.AnnAssign(ast.Name(name)):
                    above, own = (line.strip() for line in lines[node.lineno - 2 : node.lineno])
                    comment = own.partition("  # ")[2] or (above[2:] if above.startswith("# ") else "")
                    members[name] = node, comment
    internal = INTERNAL.get(kind.__name__, ())
    return {
        name: each
        for name, each in members.items()
        if not (name.startswith(("_", "plain_")) or name in internal)
    }


def described(name: str, text: str | None) -> str:
    if not text:
        raise ValueError(f"{name} is public but not described. Describe it, or list it in INTERNAL.")
    return text


def call(name: str, function: Any) -> str:
    """Its signature as indented code. Annotations are left out, as each Python prints them differently."""
    parameters = [each for each in inspect.signature(function).parameters.values() if each.name != "self"]
    bare = inspect.Signature([each.replace(annotation=each.empty) for each in parameters])
    text = re.sub(r"=<[^,]*>", "=...", f"{name}{bare}")  # A default that is a function prints its address.
    return textwrap.fill(text, 110, initial_indent=4 * " ", subsequent_indent=8 * " ")


def markdown(text: str) -> str:
    """Pages of docs/ become links, and what Markdown would take for a tag is escaped."""
    text = "\n".join(line.strip() for line in text.strip().splitlines())
    text = re.sub(r"`[^`]*`|[<>]", lambda found: found[0] if len(found[0]) > 1 else "\\" + found[0], text)
    return re.sub(r"docs/([\w-]+\.md)", r"[\1](\1)", text)


def table(title: str, texts: dict[str, str]) -> str:
    cells = {name: " ".join(markdown(text).replace("|", "\\|").split()) for name, text in texts.items()}
    rows = [f"| `{name}` | {cell} |" for name, cell in cells.items()]
    return "\n".join([f"| {title} | Meaning |", "|---|---|", *rows]) if rows else ""


if __name__ == "__main__":
    PAGE.write_text(page(), "utf-8")
