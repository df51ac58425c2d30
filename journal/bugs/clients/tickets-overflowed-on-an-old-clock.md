# Tickets overflowed on a monotonic clock past 31 years

**Found by.** A test of the front, before it was released.

**How it showed.** In a time namespace whose monotonic clock stood at 32 years, every call that changes something was refused: "Bondchain-Ticket cannot be ...". At 10 years all was well.
No host is up for so long, but nothing says where that clock begins.

**Cause.** A ticket is now that clock's time in nanoseconds, and its format had room for 18 digits.

**Fix.** It has room for 19, which hold any time that the kernel can give.

**Cost.** None.

**Test.** `tests/runtime/test_tickets.py`.
