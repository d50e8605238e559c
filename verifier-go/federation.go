package main

import (
	"encoding/json"
	"fmt"
	"os"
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
