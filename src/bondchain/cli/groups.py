"""Options that several commands take together, and that reach each of them as one object.

    Cluster = Annotated[Client, MadeBy(connect)]

    def cancel(run: Run, client: Cluster) -> None: ...

On the command line, `cancel` then has the options of `connect` in place of `client`.
"""

import inspect
from collections.abc import Callable
from typing import Any, NamedTuple, get_args


class MadeBy(NamedTuple):
    make: Callable[..., object]


def with_groups_expanded(function: Callable[..., object]) -> Callable[..., object]:
    """The function as Typer should see it. A group's maker may take groups too."""
    parameters: list[inspect.Parameter] = []
    makers: dict[str, Callable[..., object]] = {}
    for name, parameter in inspect.signature(function).parameters.items():
        match get_args(parameter.annotation):
            case (_, MadeBy(make)):
                makers[name] = with_groups_expanded(make)
                parameters += inspect.signature(makers[name]).parameters.values()
            case _:
                parameters.append(parameter.replace(kind=parameter.KEYWORD_ONLY))

    def expanded(**given: Any) -> object:
        for name, make in makers.items():
            given[name] = make(**{key: given.pop(key) for key in inspect.signature(make).parameters})
        return function(**given)

    expanded.__name__, expanded.__doc__ = function.__name__, function.__doc__
    return with_parameters(expanded, parameters)


def with_parameters(
    function: Callable[..., object], parameters: list[inspect.Parameter]
) -> Callable[..., object]:
    """Declare the parameters of a function that takes any keywords."""
    function.__annotations__ = {each.name: each.annotation for each in parameters}
    function.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    return function
