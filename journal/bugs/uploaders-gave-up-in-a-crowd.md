# Uploaders gave up while their upload advanced

Of 240 uploaders of one document through five coordinators, half gave up within three minutes with `TOO_MANY_TRANSFERS`, while the upload went on at 1 GB/s. A range's patience started afresh only when that range got further.

It now does so when any range of the upload does. `UploaderTest` has the case. The run of 240 wasn't repeated.
