# A partial ladder mixed times in a row

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** `result --partial` of the caps 32, 64 and 1,024 printed the final values of the first two beside an early one of the third, and one bar. Only the last line said so.

**Cause.** The caps run side by side, and each was assembled as of its own newest point.

**Fix.** A partial ladder is assembled as of the last point that all its caps have read. The caps that are further on are also in `ahead`, whole, and are printed in tables of their own.
A table has columns only for caps at one gate, which also covers caps that have stopped early, and separate runs that are shown as a ladder.

**What we did not take.** To change only the table would leave `[rung.values for rung in result.ladder]` mixed. To cut the caps back and keep no more would hide finished caps of a cancelled job for good.

**Test.** `tests/service/test_partial_ladders.py`, with three caps at all 27 combinations of three times.

**Cost.** The caps that are ahead are assembled twice, so such a partial result can be up to twice as large.
