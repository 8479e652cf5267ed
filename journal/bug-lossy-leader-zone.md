# history-1: Packet loss on the leading controller's zone stopped partitions (partly fixed)

Found by a model testing the time bounds. With 30% loss on that zone, 4 of 10 rounds held a third of the partitions for 12 to 24 s.

**First cause.** The lossy controller stayed the leader. Its followers timed out one at a time and returned to it, so no takeover could commit.

**Fix.** `LossyControllerDetector` pings both other controllers. Two that find the third often late, and each other prompt, close their connections to it and ignore its
votes. The finder suggested a more eager resignation, but that needs messages over the failing links. One election ignores a member for at most 2 s, so a second fault cannot
block the quorum.

**Cost.** About 13 pings a second from each controller. It needs feature level 4.

**Measured** with the finder's script on 8 cores, beside other load on the machine: holds of 7.2, 6.8, 2.3, 6.9, 2.5, 1.3 and 2.4 s. The earlier release was not run under
the same conditions. In the first of these rounds, a healthy leader served 1.9 s after the loss began, but the first takeover followed only after 6.4 s, with 16% of the CPU idle.

**Second cause, open.** The lossy writer answers often enough to reset its reply delay, and busy standbys defer a takeover. That is inferred from the logs and a simulation.
Two models of loss that delay single messages did not show it in 160 seeds. One that stalls a whole link, with TCP's doubling timeout and saturated nodes, showed it in
9 of 100. None showed coverage-1, the loss on one link.

**Tests.** `LossyControllerDetectorTest` and `MetadataEnsembleTest.followersThatAvoidTheirLeaderElectOneOfThemselves` for the first cause; `PacketLossTest`, which is
expected to fail, for the second.
