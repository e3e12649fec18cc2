#pragma once

// Deprecated: include the headers of system/ directly. That component is below media/ and config/.

#include "system/address.h"
#include "system/clock.h"
#include "system/file_descriptor.h"
#include "system/files.h"
#include "system/notifier.h"
#include "system/system_call.h"
#include "system/temporary_directory.h"
