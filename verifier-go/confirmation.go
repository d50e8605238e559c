package main

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

var standbyText = regexp.MustCompile(
	`^custody-standbys/v1\nzone ([!-~]+)\nversion [1-9]\d{0,17}\ntakeover-after-ms (?:0|[1-9]\d{0,17})\n((?:standby [!-~]+\n){0,64})\n`)

// A standbyOf says that a zone's root key has named this standby.
type standbyOf struct{ zone, standby string }

func (l *lineage) addStandbyNote(signed string, zones map[string]site) error {
	fields, zone, err := openRootNote("standby note", standbyText, signed, zones)
	if err != nil {
		return err
	}
	named := map[string]bool{zone.Name: true}
	words := strings.Fields(fields[2])
	for i := 1; i < len(words); i += 2 {
		if named[words[i]] {
			return errors.New("the standby note names its own zone, or one zone twice")
		}
		named[words[i]] = true
		l.standbys[standbyOf{zone.Name, words[i]}] = true
	}
	return nil
}

// checkConfirmed makes the checks that only a lineage with a confirmation needs of each record.
func (l *lineage) checkConfirmed(next *record, shard site) error {
	for _, confirmation := range l.confirmations {
		if next.recordType == takeover && next.zone != next.peer && !l.standbys[standbyOf{next.peer, next.zone}] {
			return fmt.Errorf("no standby note of %s names %s", next.peer, next.zone)
		}
		if next.hash == l.header.HeadHash {
			signer, err := signerOf(confirmation, next)
			if err != nil {
				return err
			}
			l.confirmed = l.confirmed || namesReplica(signer, shard) && isIssuedBy(signer, shard)
		}
	}
	return nil
}

func signerOf(c line, last *record) (*x509.Certificate, error) {
	if c.Size >= 1e18 || tlog.CheckRecord(c.Proof, c.Size, c.Root, c.Index, last.hash) != nil {
		return nil, errors.New("the sink's confirmation is not of the last record")
	}
	text := fmt.Sprintf("custody-confirmation/v1\n%d\n%s\n%s\n",
		c.Size, c.Root, base64.StdEncoding.EncodeToString(c.Certificate))
	signer, err := x509.ParseCertificate(c.Certificate)
	if err != nil || signer.CheckSignature(x509.ECDSAWithSHA256, []byte(text), c.SinkSignature) != nil {
		return nil, errors.New("the signature of the sink's confirmation is wrong")
	}
	return signer, nil
}

func namesReplica(signer *x509.Certificate, shard site) bool {
	for _, replica := range shard.Replicas {
		if signer.Subject.String() == fmt.Sprintf("CN=replica-%d,OU=peer,O=%s", replica.Number, shard.Name) {
			return true
		}
	}
	return false
}

// isIssuedBy checks no date, since an export outlives the certificate.
func isIssuedBy(signer *x509.Certificate, shard site) bool {
	for block, rest := pem.Decode([]byte(shard.TLSAuthority)); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err == nil && signer.CheckSignatureFrom(authority) == nil {
			return true
		}
	}
	return false
}
