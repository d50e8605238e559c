package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
)

// A site is all that the verifier takes on trust about one zone.
type site struct {
	Name           string
	RootKey        string
	RevokedKeys    []string
	RetiredRosters []struct {
		Version uint64 `json:",string"`
		TimeMs  uint64 `json:",string"`
	}
	TLSAuthority, Replicas, Version, WrittenOff, HighestNumber json.RawMessage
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

func readFederation(path string) (map[string]site, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var federation struct {
		Format           int
		Zones            []site
		Sink, SinkShards json.RawMessage
	}
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields() // A misspelt list of revoked keys must not pass for none.
	if err := decoder.Decode(&federation); err != nil {
		return nil, fmt.Errorf("%s is not a federation file: %w", path, err)
	}
	if federation.Format != 1 {
		return nil, fmt.Errorf("%s has format %d, not 1", path, federation.Format)
	}
	zones := map[string]site{}
	for _, zone := range federation.Zones {
		zones[zone.Name] = zone
	}
	return zones, nil
}
