# links-2: a dark farm was not carried by the vessel alongside

**Found by** an independent tester of networks and paths. A platform that had its grid partners on the LAN claimed the sky, and all its neighbours became its guests. It still claims that, but now finds itself unheard and takes a host, as in [links-1](links-1-the-only-way-out-is-a-guest.md). The cases are `dark_farm_with_a_vessel_at_one_platform` and `not_isolated_in_that_farm`.
