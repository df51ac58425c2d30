# A click on the word "Cuts" did nothing

**How it showed.** Only the button's rim and the keyboard worked.

**Found by.** An independent test in a browser, by a model.

**Cause.** Pages were given the element under the pointer, which was a span in the button.

**Fix.** They are given the button.

**Test.** `test_a_click_on_the_word_cuts_hides_them` in `tests/service/test_run_page.py`.

**Cost.** None.
