# outside-9: a configured address that the machine lacked took the node out of the fleet

**How it showed.** With `api` on a LAN that had no address yet, the node exited and blamed another program. On a host with `ip_nonlocal_bind=1`, a node never followed a new DHCP lease.

**Cause.** A failed bind of the API was fatal, and a successful bind was taken to prove that the machine has an address.

**Fix.** The API's socket is bound with `IP_FREEBIND`, so the kernel serves it once the address appears, with no loop of retries. An address is the machine's only if the list of interfaces has it. The log and `doctor` name an API address that is missing.

**Cost.** A slip in `api` no longer stops the start. The node votes, and only its log and `doctor` say why no client reaches it.

**Tests.** `start_without_the_apis_address`, `new_address_on_a_host_that_binds_any` and their fellows in `tests/cases/routers_and_hosts.py`.
