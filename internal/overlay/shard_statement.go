package overlay

import (
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// ShardStatement says to which relay a shard belongs. A hosting claim names the shard, but clients and
// operators know only the relay. It is also a frame, which precedes the shard's first hello and each movedFrame about it.
type ShardStatement struct {
	shard, relay identity.RelayID
	signature    identity.Signature // by shard; verified only when an account is surrendered
}

// SignShardStatement returns the statement that the shard with key belongs to relay.
func SignShardStatement(key *identity.PrivateKey, relay identity.RelayID) *ShardStatement {
	statement := &ShardStatement{shard: identity.RelayID(key.Public()), relay: relay}
	statement.signature = key.Sign(statement.encodeSignedBytes())
	return statement
}

func (s *ShardStatement) encodeSignedBytes() []byte {
	return append([]byte("hypermesh shard statement v1\x00"), s.relay[:]...)
}

func (s *ShardStatement) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(kindShard)), s.shard[:]...)
	return append(append(buffer, s.relay[:]...), s.signature[:]...)
}

func readShardStatement(reader *wire.Reader) *ShardStatement {
	statement := &ShardStatement{shard: readRelayID(reader), relay: readRelayID(reader)}
	reader.Fill(statement.signature[:])
	return statement
}

func (a *claimArbiter) handleShardStatement(peer *peerState, statement *ShardStatement) {
	if statement.shard == a.links.Info(peer.handle).Relay {
		peer.ownStatement = statement
	} else {
		peer.forwardedStatement = statement
	}
}

// findShardStatement returns the statement of home, from the link to it or else from sender, or nil.
func (a *claimArbiter) findShardStatement(sender *peerState, home identity.RelayID) *ShardStatement {
	statement := sender.forwardedStatement
	if linked := a.peers.findRelay(home); linked != nil && linked.ownStatement != nil {
		statement = linked.ownStatement
	}
	if statement == nil || statement.shard != home {
		return nil
	}
	return statement
}

func (a *claimArbiter) sendMoved(peer *peerState, account identity.AccountID, proof homeProof) {
	if proof.statement == nil || a.announcer.sendFrame(peer, proof.statement) {
		a.announcer.sendFrame(peer, movedFrame{account, proof})
	}
}

// resolveHome returns the relay of the proof's home. It returns a shard of ownRelay itself, since the account has then not left.
func (p homeProof) resolveHome(ownRelay identity.RelayID) identity.RelayID {
	if s := p.statement; s != nil && s.relay != ownRelay && identity.PublicKey(p.home).Verify(s.encodeSignedBytes(), s.signature) {
		return s.relay
	}
	return p.home
}
