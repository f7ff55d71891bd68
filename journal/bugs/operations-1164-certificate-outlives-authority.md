# operations-1164: a certificate could outlive its authority

**Found by** a model tester of the operator's tools.

**Symptom.** A certificate that was issued late in the authority's ten years, or with a large `--days`, expired after it. `nyala_certificate_expiry_seconds` then gave no notice of the day on which clients that check the authority's dates refuse it.

**Cause.** The validity ignored that of the authority.

**Fix.** A certificate expires with its authority at the latest. An expired authority issues none.

**Test.** `CertificateAuthorityTest.aCertificateExpiresNoLaterThanItsAuthority` failed before the fix.

**Cost.** None. Existing certificates keep their dates.
