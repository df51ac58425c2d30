# Receivers whose links crawled used up a notice

**Found by** an independent test of the fixes to notice, by a model.

**How it showed.** Five of six staying machines received 400 kbit/s. Both holders of three kept states left after their 20 s, and none of the six shards had arrived (P88).

**Cause.** A slow receiver looked like a slow source, and a fetch could not be called off. So second receivers were asked late and seldom.

**Fix.** Fetches report their pace, and idle receivers race for them: see [the design](../../saving/spending-a-notice.md). All six shards were safe after 2.6 s.

**Test.** `test_receivers_whose_own_links_crawl_do_not_use_up_the_notice`, in `tests/simulation/files/test_spending_a_notice.py`.

**Cost.** A source whose own link is slow loses up to 3 s to each round of races. The rests between them begin at 6 s, and double.
