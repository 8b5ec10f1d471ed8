# sum-passes-limit-in-array

Status: fixed.

**Found by** the independent test of clients, by a model, on `1768d0bc`.

**How it showed.** Under `numbers:1%`, two agents each raised `spent` from 9,950 to a limit of 10,000 that lay in an array, or was spelled `10000.0`. Both got 200, and `spent` was 10,050.

**Cause.** The sum was compared only with the integers that a merge may add to. All other numbers were frame, and had no value.

**Fix.** It is compared with every number of the text.

**Test.** `TestASumPassesNoNumberOfTheFrame`.

**Cost.** A sum that passes an unrelated number in an array is rejected too, and its agent fetches again.
