package link

// Features is a set of optional capabilities, one bit each. Both ends offer theirs in the handshake,
// and Info.Features has those that both offered. A relay uses a feature only on such a link, so that
// relays of different releases keep working together. No bit is ever reused.
type Features uint64

// FeatureReplication is ProtocolReplica. The leader of a group withholds it, because its disk changes with each term.
const FeatureReplication Features = 1

// FeatureResumption is the overlay's frames by which a relay's successor and its peers keep each other's entries.
const FeatureResumption Features = 4

// SupportedFeatures is what this program can offer.
const SupportedFeatures = FeatureReplication | FeatureResumption

// ExtendedFrameMarker starts a frame that consists of wire.Extensions and an ordinary frame. It lets
// a later release add fields to any frame of any protocol, at no cost to the frames that have none.
const ExtendedFrameMarker = 0xff
