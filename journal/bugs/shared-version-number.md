# Two releases had the version 0.1.0

Found by a review of the promises. `a0effeb` and `a6ff76c` both built as 0.1.0, so the documented installation unpacked one over the other, and "no 0.1.0 worker after the upgrade" was ambiguous.
The version is now 0.2.0. In the manual, 0.1.0 means `a0effeb`. No test.
