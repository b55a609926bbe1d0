# A group on real machines

**Questions.** Do six 8-core machines carry 90,000 sends and as many arrivals a second? With their peers and clients they need about 70 cores, so one machine cannot say.
And does a group keep what it has confirmed when its machines lose their unsynced writes? A killed process keeps the page cache. The smallest cluster for both has
the group's six machines, and twelve for its 60 peers in two other sites.
