# `media stage` took clip lengths from headers and packet counts

**Found by** an independent model tester of the operator's tools.

**Symptom.** A file that was copied only half was staged with its full length. 4 s of field-coded H.264 was staged as 8 s.

**Cause.** The length was the header's frame count or the number of packets. Timestamps were read only if the duration contradicted it.

**Fix.** One run of `ffprobe -of json` lists every packet, and the length is the span of their timestamps. A file that falls short of both its
declared frame count and its declared duration also gives a warning.

**Cost.** Staging reads every file once more, unless `assets.csv` lists it.

**Test.** `TimingProbe.MeasuresWhatATruncatedFileHasAndWarns`, `FieldCodedClipHasItsDuration`, `MeasuresEveryContainerAlike`
