# last-1: a restored former relief hides a turbine's true crew

The design of [refounding-1](refounding-1-the-order-is-kept.md) has since taken the place of all this, and mended what is called open here.

**How it showed.** A tester of the fix of third-3 had C2 relieve C1 and come off, and then sent C1 back and C2 to another turbine. All that was left out of a refounding, and a survivor that had seen only the relief started last.
Both turbines then showed C2, and C1 showed nowhere. Whoever clears C2 there without looking can release the turbine with C1 aboard (M13).

**Cause.** Since that fix, a restored relief is granted though its crew is busy. C1's second dispatch had been refused, since the checkpoint still had its first.

**Not mended**, and no fix has been tried. The fix of third-3 stays, since without it a turbine with a crew aboard shows none at all.
The [account of second-1](second-1-what-overtook-a-restore.md) weighs a design that would end all such cases.

**Test.** The case `a_former_relief_does_not_take_the_true_crew_off_its_turbine` is expected to fail.
