# bridges-7: a bridge called a turbine free once its name had left the register

**How it showed.** A tester renamed T044, and locked it out under its new name. The running bridge went on publishing T044 as `free`.

**Cause.** Any name with no lockout was free. Only a bridge's start checked names against the register.

**Fix.** Both bridges ask for the register's names with the lockouts, in one answer, and a name that is not among them is `unknown`.

**Test.** The case `turbine_that_left_the_register_stays_free`.

**Cost.** `/v1/lockouts` takes `registered=true`, which adds about 3 kB at 420 turbines to each of a bridge's looks.
