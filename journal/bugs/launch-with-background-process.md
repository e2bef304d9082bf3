# A launch that left a background process counted as failed

**Found by** a model testing the directory.

**How it showed.** With `start-machine &` in the provider command, every instance was barred and terminated.

**Cause.** `exec.ErrWaitDelay` was taken for a failure.

**Fix.** The exit status decides. The first attempt only ignored that error, but os/exec then closes the pipe, and the background process would get SIGPIPE at its next write. The pipes are now read until every process has closed them. The timeout ends the command's whole process group, which was a lead of the same tester and has no test.

**Cost.** One goroutine for each pipe that a background process keeps open.

**Tests.** `TestCommandMayLeaveABackgroundProcess` failed on the earlier code and passes. `directory/launch-with-background-process-fails.py`.
