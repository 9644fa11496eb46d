# shift-1: apt installs nothing over 0.2.0

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/upgrades.md`: install this release on each node in turn. `doctor` names what is wrong.

**How it showed.** Both releases were packed by `scripts/build-deb`. With 0.2.0 listed as installed, `apt-get --simulate install ./tidewatch_0.2.0_amd64.deb` of the new one said "already the newest version". The new `doctor`, at a real node of 0.2.0, exited 0, asked for no restart, and said that the fleet judges by "rules 0".

**Cause**, from reading the code. The workspace's version is still 0.2.0, and both apt and `doctor` go by that alone.

**Fix.** The version is 0.3.0, and raising it is the first step of making a release. The case fails whenever the version is that of a release in the changelog, other than the newest section.

**Test.** `settings_and_keys.package_has_the_version_of_the_last_release`.
