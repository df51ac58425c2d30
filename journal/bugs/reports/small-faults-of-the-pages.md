# Five small faults of the report and the dashboard

**This is fixed.**

**How it showed.** Five or more unlike observables had one colour and no legend by bond cap. Chinese names became boxes, with warnings. `#/runs/abc` showed the queue. Notes showed backticks. On a phone, error bars were out of sight.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** Each case had not been thought of. Matplotlib draws its texts as outlines, from a font that has no Chinese.

**Fix.** Such observables get colours and a legend, eight to a row of panels. An SVG with unusual characters keeps its texts as texts, for the browser's fonts. PNG and PDF fall back on installed fonts, and one line says if none has a character. An unknown address gets a message, commands are set as code, and a row of values wraps on a narrow screen.

**Test.** `test_unlike_observables_are_told_apart_in_the_figure_by_cap`, `test_a_name_that_the_usual_font_lacks_is_left_to_the_viewer_or_to_another_font`, and the last two in `tests/service/test_queue_page.py`.

**Cost.** None.
