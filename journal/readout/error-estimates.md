# An error estimate beside the guarded bar

The guarded bars were a median 309 times the error, and 47% of the values got none. So each ladder also gives a tight estimate.
