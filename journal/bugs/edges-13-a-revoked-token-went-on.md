# edges-13: a revoked token went on

**How it showed.** A release whose body came 20 s after its token was revoked freed a turbine. A slow download of the CSV got later decisions.
The review of d77cf73 found it.

**Cause.** The token was checked only with the headers.

**Fix.** It is checked again after a body, before each page of the file, and after any read that was held back, such as one with `?wait`.

**Tests.** The cases `revoked_token_writes` and `revoked_token_reads_on`.

**Cost.** The file of tokens is read twice for a write.
