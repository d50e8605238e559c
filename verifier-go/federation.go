package main

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
)

// A site is all that the verifier takes on trust about one zone, or one shard of the sink.
type site struct {
	Name           string
	RootKey        string
	RevokedKeys    []string
	RetiredRosters []struct {
		Version uint64 `json:",string"`
		TimeMs  uint64 `json:",string"`
	}
	TLSAuthority string
	Replicas     []struct {
		Number                uint32
		Address, FirstAddress string
	}
	Version, WrittenOff, HighestNumber json.RawMessage
}

// revokes also honours an entry that was copied badly, unless a longer one shows what it meant.
func (s site) revokes(key string) bool {
	parts := strings.SplitN(key, "+", 3)
	for _, entry := range s.RevokedKeys {
		entry = strings.TrimSpace(entry)
		mayMean := strings.Contains(key, entry) || strings.Contains(entry, parts[1]) || strings.Contains(entry, parts[2])
		if mayMean && !s.completes(entry) {
			return true
		}
	}
	return false
}

func (s site) completes(part string) bool {
	for _, entry := range s.RevokedKeys {
		if entry = strings.TrimSpace(entry); entry != part && strings.Contains(entry, part) {
			return true
		}
	}
	return false
}

type federation struct {
	zones  map[string]site
	sink   site
	shards []site
}

func (f federation) shardOf(job string) site {
	for _, shard := range f.shards {
		count := uint32(len(f.shards))
		if shard.Name == fmt.Sprintf("sink-%d-of-%d", 1+crc32.ChecksumIEEE([]byte(job))%count, count) {
			return shard
		}
	}
	return f.sink
}

func readFederation(path string) (federation, error) {
	file, err := os.Open(path)
	if err != nil {
		return federation{}, err
	}
	defer file.Close()
	var parsed struct {
		Format            int
		Zones, SinkShards []site
		Sink              site
	}
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields() // A misspelt list of revoked keys must not pass for none.
	if err := decoder.Decode(&parsed); err != nil {
		return federation{}, fmt.Errorf("%s is not a federation file: %w", path, err)
	}
	if parsed.Format != 1 {
		return federation{}, fmt.Errorf("%s has format %d, not 1", path, parsed.Format)
	}
	zones := map[string]site{}
	for _, zone := range parsed.Zones {
		zones[zone.Name] = zone
	}
	return federation{zones, parsed.Sink, parsed.SinkShards}, nil
}
