# One type of result, and each option declared once

## The problem
A result had five types: a plain `Result` and `Series` for the wire, a `Record` that added the origin and the timeline, and a second
`Result` and `Series` of NumPy arrays. A user had to know that warnings were under `result.record`, the client returned another type than
`bondchain.run` did, and a new kind of reading had to be added in five places. An option such as `every_layers` was spelt out five times too.

The JSON could not change, and nor could the arrays. But some names mean both: `samples` is a list of strings in one and an array in the other.

## The options for the result
These were weighed on paper, and only the last was built.

| | For | Against |
|---|---|---|
| Fields that hold arrays, with hooks for JSON | The shortest class | Every encoder, decoder and the OpenAPI description needs the hooks. Results no longer compare with `==`. `samples`, `amplitudes` and `correlations` have another shape in JSON, so they need two forms anyway |
| A result that is a list of points, with properties | No copying of fields | The JSON then has no type, so it is neither checked nor described |
| **Plain fields, and arrays made when first read** | One class is the JSON, its schema and the Python object. The leader makes next to no arrays | Eighteen fields have the prefix `plain_`, and a list and its array are both kept once read |

`Series` stays, as the type of one field. It needs the request to order its columns, since an observable may be asked for twice. That field is
left unset in the JSON, and `Result.series` fills it in. `assemble` copies each field that has a namesake in `Point`.

Samples were `uint8`, so `1 - 2 * samples` gave 255. With `int8`, `spins.T @ spins` would overflow silently from 128 shots on. They are `int32`.

## The options of a job
A table in `frontend/options.py` declares each with its type, default and help. The command line's flags, the keywords and documentation of `bondchain.run`, and the
command that a report prints are made from it. A first version was a dataclass with annotated fields (commit 3ae2a9d). It spelt out each conversion, and was a third longer. The price of either is that a type checker sees `**options`, and no longer checks those keywords.

## What we guessed wrong
We expected five types in one to be far shorter, and they are not: the conversions to arrays are still needed once, and they were most of the bulk.
Results, the front end, the report and the commands together went from 2,867 lines of code to 2,697, and most of that came from the table of options
and from sharing tables and flags. What the one type gained is one place for each thing.

Six runs with ladders, tolerances, series, tables and sums wrote the same JSON before and after, but for timings and the fingerprint.
