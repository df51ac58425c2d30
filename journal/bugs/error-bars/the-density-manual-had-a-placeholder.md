# The density method's manual had a placeholder for a number

**Fixed.** Found by a model that read the change to the estimates.

The manual said that estimates were "typically RATIOS times the error", as the measurement had not been made again. `python -m benchmarks.density coverage` now holds all 840 values, with ratios of 33, 28, 85, 92, 86, 49 and 27 in its seven families. They were 14 to 49 before the estimates were widened. No test reads that sentence.
