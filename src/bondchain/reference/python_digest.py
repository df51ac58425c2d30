"""A hash of the Python code that some functions can reach, and of no other.

It begins at the *roots*, and follows every name to its definition, through imports. Of a class it takes the
fields and the special methods, and each other method whose name the reached code uses as an attribute or a
string. A statement of a module that is no plain definition may change anything there, so it counts with any
part of that module.

Names are replaced by numbers, in the order in which they are met. So renaming a variable, a constant, a
function or a class changes nothing, and nor does moving it. Attributes and keywords keep their names.
Comments, docstrings and messages (see code_digest.py) are left out. Annotations count, as they lead to the
classes of what a root is given.
"""

import ast
import builtins
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import NamedTuple

from bondchain.reference.code_digest import PROSE, digest_of_texts

PACKAGE = "bondchain"
# Python's own. A prompt, a notebook or gettext adds others, such as `_` and `display`.
_BUILT_IN = {"open", "print", "input", "NotImplemented", "Ellipsis"} | {
    name
    for name, value in vars(builtins).items()
    if not name.startswith("_") and getattr(value, "__module__", "") == "builtins"
}
_UNUSED_FIELDS = "ctx", "type_comment", "kind"
_Function = ast.FunctionDef | ast.AsyncFunctionDef


class Sources:
    """The texts of the package's modules, by names such as "mps.gate". Each is parsed when first needed."""

    def __init__(self, texts: Mapping[str, str]) -> None:
        self.texts, self._modules = texts, dict[str, _Module]()

    def __getitem__(self, name: str) -> "_Module":
        if name not in self._modules:
            self._modules[name] = _Module(name, ast.parse(self.texts[name]))
        return self._modules[name]


class _Module:
    def __init__(self, name: str, tree: ast.Module) -> None:
        self.name = name
        self.definitions: dict[str, list[ast.stmt]] = defaultdict(list)
        self.other_statements: list[ast.stmt] = []
        self.imports: dict[str, list[str]] = defaultdict(list)  # The full names, also of those in functions.
        for statement in tree.body:
            if names := _defined_by(statement):
                for each in names:
                    self.definitions[each].append(statement)
            elif not isinstance(statement, ast.Import | ast.ImportFrom) and not _is_docstring(statement):
                self.other_statements.append(statement)
        self.set_otherwise = {name for each in self.other_statements for name in _bound_in(each)}
        for node in ast.walk(tree):
            if isinstance(node, ast.Import | ast.ImportFrom):
                start = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
                for alias in node.names:
                    self.imports[alias.asname or alias.name.partition(".")[0]].append(start + alias.name)

    def __contains__(self, name: str) -> bool:
        return name in self.definitions or name in self.imports or name in self.set_otherwise


class _Local(NamedTuple):
    """A variable of one function. A parameter keeps its name too, if any reached call has that keyword."""

    number: int
    name: str


class ReachedCode:
    """`roots` and `left_out` name definitions, such as "mps.gate.advance", and may have wildcards.

    What is left out is not followed. A statement that only calls it is dropped, with its arguments.
    """

    def __init__(self, sources: Sources, roots: Iterable[str], left_out: Sequence[str] = ()) -> None:
        self._sources, self._left_out = sources, left_out
        self.numbers: dict[str, int] = {}  # Of the definitions, methods and modules that are reached.
        self._queue: deque[tuple[str, _Module, list[ast.stmt]]] = deque()
        self._words: set[str] = set()  # Those that are used as attributes or strings.
        self._keywords: set[str] = set()
        self._unused_methods: dict[str, list[tuple[str, _Module, list[ast.stmt]]]] = defaultdict(list)
        self._tokens: list[str | _Local] = []
        for module, _, pattern in (root.rpartition(".") for root in roots):
            names = [name for name in sources[module].definitions if fnmatchcase(name, pattern)]
            assert names, f"{module} defines no {pattern}"
            self._tokens += [self._reference(sources[module], name) for name in names]
        while self._queue:
            self._name, self._module, statements = self._queue.popleft()
            self._tokens.append(f"definition {self.numbers[self._name]}")
            for statement in statements:
                self._locals: dict[str, int] = {}
                self._add(statement, is_definition=True)

    def digest(self) -> str:
        named = self._keywords | self._words
        return digest_of_texts(
            each if isinstance(each, str) else f"local {each.number} {each.name * (each.name in named)}"
            for each in self._tokens
        )

    def _reach(self, name: str, module: _Module, statements: list[ast.stmt]) -> str:
        if name not in self.numbers:
            self.numbers[name] = len(self.numbers)
            self._queue.append((name, module, statements))
        return f"global {self.numbers[name]}"

    def _is_left_out(self, name: str) -> bool:
        return any(fnmatchcase(name, pattern) for pattern in self._left_out)

    def _reference(self, module: _Module, name: str) -> str:
        """What stands for this name of a module. It is empty if the definition is left out."""
        if self._is_left_out(full_name := f"{module.name}.{name}"):
            return ""
        if module.other_statements:
            self._reach(module.name, module, module.other_statements)
        meanings = [self._imported(each) for each in dict.fromkeys(module.imports.get(name, ()))]
        if name in module.definitions or name in module.set_otherwise:
            meanings.append(self._reach(full_name, module, module.definitions.get(name, [])))
        return " ".join(meanings)

    def _imported(self, full_name: str) -> str:
        if not full_name.startswith(f"{PACKAGE}."):
            return full_name
        own_name = full_name.removeprefix(f"{PACKAGE}.")
        if self._is_left_out(own_name):
            return ""
        if own_name in self._sources.texts:  # A whole module is passed around.
            module = self._sources[own_name]
            return " ".join(f"{name}={self._reference(module, name)}" for name in module.definitions)
        module_name, _, name = own_name.rpartition(".")
        return (
            self._reference(self._sources[module_name], name) if name in self._sources[module_name] else name
        )

    def _meaning_of(self, node: ast.AST) -> str | None:
        """Of a module's name, or of a name in another of our modules. None for any other expression."""
        match node:
            case ast.Name(name) if name in self._module:
                return self._reference(self._module, name)
            case ast.Attribute(ast.Name(alias), name) if len(set(self._module.imports.get(alias, ()))) == 1:
                other = self._module.imports[alias][0].removeprefix(f"{PACKAGE}.")
                if self._module.imports[alias][0] != other and other in self._sources.texts:
                    self._use_word(name)  # A local variable may have the module's name.
                    return (
                        self._reference(self._sources[other], name) if name in self._sources[other] else None
                    )
        return None

    def _use_word(self, word: str) -> None:
        self._words.add(word)
        for owner, module, methods in self._unused_methods.pop(word, ()):
            method = self._reach(f"{owner}.{word}", module, methods)
            self._tokens.append(f"{method} is {word} of {self.numbers[owner]}")

    def _add(self, node: object, is_definition: bool = False) -> None:
        """A syntax tree as tokens. Empty fields are left out, since each version of Python adds some."""
        match node:
            case list():
                self._tokens.append("[")
                for each in node:
                    self._add(each)
                self._tokens.append("]")
            case ast.Import() | ast.ImportFrom():
                pass
            case ast.Expr(ast.Call(function)) if self._meaning_of(function) == "":
                pass
            case ast.Expr() if _is_docstring(node):
                pass
            case ast.Raise(ast.Call(error)):
                self._add(["raise", error])
            case ast.Assert(condition):
                self._add(["assert", condition])
            case ast.Constant() | ast.JoinedStr() if _is_prose(node):
                self._tokens.append("message")
            case ast.Constant(value):
                if isinstance(value, str):
                    self._use_word(value)
                self._tokens.append(ascii(value))
            case ast.AST() if (meaning := self._meaning_of(node)) is not None:
                self._tokens.append(meaning)
            case ast.Name(name):
                self._tokens.append(self._variable(name, is_parameter=False))
            case ast.arg(name, annotation):
                self._tokens.append(self._variable(name, is_parameter=True))
                self._add(_unquoted(annotation))
            case ast.ClassDef() if is_definition and self._name != self._module.name:
                self._add_class(node)
            case ast.AST():
                self._add_fields(node, is_definition)
            case _:
                self._tokens.append(ascii(node))

    def _variable(self, name: str, is_parameter: bool) -> str | _Local:
        if name in self._module or name in _BUILT_IN:
            return f"{self._reference(self._module, name)} {name}" if name in self._module else name
        return _Local(self._locals.setdefault(name, len(self._locals)), name if is_parameter else "")

    def _add_fields(self, node: ast.AST, is_definition: bool) -> None:
        if isinstance(node, ast.Attribute):
            self._use_word(node.attr)
        elif isinstance(node, ast.keyword) and node.arg:
            self._keywords.add(node.arg)
        self._tokens.append(f"{type(node).__name__}(")
        for field, value in ast.iter_fields(node):
            if value in (None, []) or field in _UNUSED_FIELDS:
                continue
            self._tokens.append(field)
            if field in ("annotation", "returns"):
                self._add(_unquoted(value))
            elif field not in ("name", "names", "rest"):
                self._add(value)
            elif not is_definition or self._name == self._module.name:  # It binds or declares variables.
                self._add([ast.Name(each) for each in ([value] if isinstance(value, str) else value)])
        self._tokens.append(")")

    def _add_class(self, node: ast.ClassDef) -> None:
        self._add(["class", node.decorator_list, node.bases, node.keywords])
        for statement in node.body:
            if not isinstance(statement, _Function):
                # Its names are those of fields, or of methods that it uses.
                names = [each.id for each in ast.walk(statement) if isinstance(each, ast.Name)]
                for name in names:
                    self._use_word(name)
                self._tokens += [name for name in names if name not in self._module]
                self._tokens += _defined_by(statement)
                self._add(statement)
        methods: dict[str, list[ast.stmt]] = defaultdict(list)  # A property and its setter have one name.
        for statement in node.body:
            if isinstance(statement, _Function) and not self._is_left_out(f"{self._name}.{statement.name}"):
                methods[statement.name].append(statement)
        for name, own in sorted(methods.items()):
            self._unused_methods[name].append((self._name, self._module, own))
            if name in self._words or name.startswith("__"):
                self._use_word(name)


def _defined_by(statement: ast.stmt) -> list[str]:
    """Empty unless it is a plain definition."""
    match statement:
        case ast.FunctionDef(name) | ast.AsyncFunctionDef(name) | ast.ClassDef(name):
            return [name]
        case ast.Assign(targets):
            parts = [part for target in targets for part in ast.walk(target) if isinstance(part, ast.expr)]
        case ast.AnnAssign(target) | ast.AugAssign(target):
            parts = [target]
        case _:
            return []
    is_plain = all(isinstance(part, ast.Name | ast.Tuple | ast.Starred) for part in parts)
    return [part.id for part in parts if isinstance(part, ast.Name)] if is_plain else []


def _bound_in(statement: ast.stmt) -> Iterator[str]:
    for node in ast.walk(statement):
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
            yield node.id
        elif isinstance(node, _Function | ast.ClassDef):
            yield node.name


def _unquoted(annotation: ast.expr | None) -> ast.AST | None:
    if isinstance(annotation, ast.Constant) and isinstance(annotation.value, str):
        return ast.parse(annotation.value, mode="eval").body
    return annotation


def _is_docstring(statement: ast.stmt) -> bool:
    return isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant)


def _is_prose(node: ast.Constant | ast.JoinedStr) -> bool:
    parts = node.values if isinstance(node, ast.JoinedStr) else [node]
    text = "".join(str(part.value) if isinstance(part, ast.Constant) else "word" for part in parts)
    return bool(PROSE.search(text))
