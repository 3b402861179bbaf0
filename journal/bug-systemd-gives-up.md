# systemd gives up after five failed starts

**Found by** a review of the design, which restarted a real relay by systemd's documented rules while its address came 8 s late.

**Cause.** Both units restart after 1 s, and kept the default limit of five starts in 10 s.

**Fix.** They have no limit. The relay's unit also allows 900 s to stop, since a listed relay may leave.

The same review read the chart. Its pods exited on nodes with IPv6 addresses, which were joined to a port without brackets. Any host may now have those. A pod also waits 5 s before it drains, for the load balancer.

**Shown by** `TestSystemdNeverGivesUpOnAUnit` and `TestANodesAddressMayBeOfEitherFamily`. Neither systemd nor Kubernetes was run.
