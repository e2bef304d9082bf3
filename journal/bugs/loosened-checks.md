# Two checks accepted wrong answers

**Found by:** reading the changes that had loosened them.

| Check | It accepted | It now requires | It fails on |
| --- | --- | --- | --- |
| `checkSession` in `test/audit` | The move of a `lower=1` viewer at the lowest rendition at any rise | The new ladder's lowest bitrate is above the viewer's | A history in which only the top rendition rises, which the earlier rule passed |
| The HLS tests of a distant reload | Through the server, any bound between 503 and 400 below number 1,000 | The exact bound, by the age of the last segment | The bound plus 1 or minus 1, an age of 0, and a third number that blocks |

A request's time is that of its delivery worker, so a frozen `Options.Now` does not pin the age. The test measures it, and repeats a request during which the bound has risen.
