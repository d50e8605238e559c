# http-reads-a-number-as-base64

**Found by** the fixer of the commands (a model), from a lead.

**How it showed.** Over HTTP, `CreateJob` with `"state": 1250` made a job, and so did `true` and `[49]`. Its state was what those characters mean in base64, which nobody had asked for, and its id was used up.

**Cause.** Protobuf's Java parser turns any number, boolean or list of one into text before it looks at the field's type.

**Fix.** `ProtoJson` refuses a number or a boolean for any field of bytes, and names the field.

**Test.** `ParsersTest.bytesAreOnlyEverAString`, which failed before the fix.

**Cost.** Each name in a request is looked up once more. It was not measured.

**Left as it is.** `"job": ["h2"]` and `"job": 77` make the jobs `h2` and `77`, which are the ones that were named. Refusing them could only break a caller that works. A list of two is refused.

**The tester of the fix** (a model) compared 19 calls before and after. Only a number or a boolean given as bytes is newly refused.
