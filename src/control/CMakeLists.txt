cuelock_add_component(control DEPENDS cuelock_model Boost::headers)
