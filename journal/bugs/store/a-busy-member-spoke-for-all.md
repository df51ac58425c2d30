# A busy member spoke for all

**Fixed.** Found by a model, by holding the code against public reports.

**How it showed.** With mocks: one member answered "too many requests", the write failed, and the next went to the same member.

**Cause.** etcd says that with gRPC's code 8 while a member lags by 5,000 entries. We took that code for one on which all members agree, as it is for a full database.

**Fix.** That refusal counts as no answer, so the next member is asked, and becomes the favourite.

**Test.** `tests/runtime/store/etcd/test_client.py`. No real member was made to lag.
