# `provider_failing` stayed after its cause

**Found by** a model testing the directory.

**How it showed.** One failed `terminate`, whose retry succeeded, was still listed 90 s later.

**Cause.** Only a later launch cleared the error. A refused launch stayed in the same way if demand fell first.

**Fix.** Each kind of call has its own last outcome. A failure is reported while that call is pending or instances are missing, and otherwise for 10 s.

**Cost.** None.

**Tests.** `TestProviderErrorEndsWithItsCause` failed on the earlier code and passes. `directory/provider-failing-never-clears.py`.
